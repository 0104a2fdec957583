// A moving domain's autostart. libvirt shows it at both ends throughout, or `virsh autostart
// --disable` would succeed and do nothing. Yet no boot may act on it. Any thread may call, and the
// calls block.
#pragma once

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// libvirt's autostart is a link to the definition. A parked link goes through this one, which a
// reboot removes. Only the hook that fences the domain makes it again.
inline constexpr char kDefinitionsInThisBoot[] = "/run/libvirt/gangway.definitions";
// By this the start hook knows a placeholder, which is defined before the move file is written.
inline constexpr char kPlaceholderTitle[] = "Placeholder for a domain that Gangway is bringing";

bool is_autostart_parked(const std::string& name);
// Each is synced, and leaves an autostart off that is off, or is being switched off.
void park_autostart(const std::string& name);
void unpark_autostart(const std::string& name);

// libvirt sets no autostart during an incoming migration, but keeps that of a domain which it has
// already. So this defines a placeholder with a parked autostart, before Prepare. It cannot be
// started, and so needs no fence. `xml` is the arriving domain's, and has been checked.
void define_placeholder(virConnectPtr connection, const std::string& xml);
bool is_placeholder(const std::string& name);
std::vector<std::string> find_placeholders();                                // their UUIDs
void remove_placeholder(virConnectPtr connection, const std::string& uuid);  // if there is one

}  // namespace gangway::libvirt
