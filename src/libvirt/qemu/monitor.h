#pragma once

#include <nlohmann/json.hpp>

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// Gives QEMU's monitor a command, through libvirt. Returns its answer, or null if QEMU refuses it.
// It is for the work of a Connection's call.
nlohmann::json ask_qemu(virDomainPtr domain, const std::string& command,
                        const nlohmann::json& arguments = nlohmann::json::object());
// The same, but it throws Error with QEMU's reason if that refuses the command.
nlohmann::json order_qemu(virDomainPtr domain, const std::string& command,
                          const nlohmann::json& arguments = nlohmann::json::object());

}  // namespace gangway::libvirt
