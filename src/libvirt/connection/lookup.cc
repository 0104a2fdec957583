#include "libvirt/connection/lookup.h"

#include <libvirt/virterror.h>

#include <algorithm>

namespace gangway::libvirt {
namespace {

// The last two are for a name that no such object can have, and for a libvirt without such objects.
bool is_absent() {
  constexpr int kCodes[] = {VIR_ERR_NO_NETWORK,      VIR_ERR_NO_SECRET,   VIR_ERR_NO_NWFILTER,
                            VIR_ERR_NO_STORAGE_POOL, VIR_ERR_INVALID_ARG, VIR_ERR_NO_SUPPORT};
  return std::ranges::count(kCodes, virGetLastErrorCode()) != 0;
}

}  // namespace

// An object keeps its connection open.
void look_up_with(virConnectPtr connection, std::string_view what,
                  const std::function<bool(virConnectPtr)>& find) {
  if (find(connection) || is_absent()) return;
  const auto fresh =
      own(virConnectOpen(take(virConnectGetURI(connection)).c_str()), virConnectClose);
  if (!fresh || !(find(fresh.get()) || is_absent())) {
    throw Error(Error::kUnknown, "libvirt cannot look up the {}: {:.200}", what,
                virGetLastErrorMessage());
  }
  renew_connection();
}

std::unique_ptr<virSecret, int (*)(virSecretPtr)> look_up_secret(
    virConnectPtr connection, const std::string& name, std::initializer_list<int> usages) {
  auto secret = look_up(connection, "secret", name, virSecretLookupByUUIDString, virSecretFree);
  for (const int usage : usages) {
    if (secret) break;
    look_up_with(connection, fmt::format("secret {:.200}", name), [&](virConnectPtr to) {
      secret.reset(virSecretLookupByUsage(to, usage, name.c_str()));
      return secret != nullptr;
    });
  }
  return secret;
}

}  // namespace gangway::libvirt
