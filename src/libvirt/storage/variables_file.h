// The file of a domain's firmware variables. `domain` is a <domain>.
#pragma once

#include <array>
#include <pugixml.hpp>

#include "base/file.h"

namespace gangway::libvirt {

inline constexpr char kVariablesDirectory[] = "/var/lib/libvirt/qemu/nvram";

// The one that it names, or that libvirt would choose for it. Empty if it has none.
Path variables_file_of(pugi::xml_node domain);
bool has_writable_loader(pugi::xml_node domain);                // which then is that file
std::array<Path, 2> usual_variables_of(pugi::xml_node domain);  // for its name: raw, and qcow2
// QEMU has the tables of an image in its memory, so only a raw file can be written behind its back.
bool has_raw_variables(pugi::xml_node domain);
// Why the domain cannot take the file along while it is suspended, or empty. It blocks.
std::string why_variables_stay(pugi::xml_node domain);

}  // namespace gangway::libvirt
