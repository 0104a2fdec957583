// Looks up libvirt's networks, secrets, filters and pools. For the work of a Connection's call.
//
// With modular daemons, virtqemud asks another daemon for these. It opens that link once for each
// client, and never again, so after a restart of that daemon only a new connection gets answers.
#pragma once

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// Calls `find` until it succeeds or libvirt says that there is no such object, at most twice.
// Throws Error::kUnknown if libvirt cannot tell. `what` is for that message.
void look_up_with(virConnectPtr connection, std::string_view what,
                  const std::function<bool(virConnectPtr)>& find);

// Returns null only if there is no such object.
template <typename T>
auto look_up(virConnectPtr connection, const char* kind, const std::string& name,
             T* (*by_name)(virConnectPtr, const char*), int (*release)(T*)) {
  T* found = nullptr;
  look_up_with(connection, fmt::format("{} {:.200}", kind, name),
               [&](virConnectPtr to) { return (found = by_name(to, name.c_str())) != nullptr; });
  return own(found, release);
}

// `name` is a UUID, or a name for one of these usages.
std::unique_ptr<virSecret, int (*)(virSecretPtr)> look_up_secret(virConnectPtr connection,
                                                                 const std::string& name,
                                                                 std::initializer_list<int> usages);

}  // namespace gangway::libvirt
