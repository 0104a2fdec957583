// The file of a domain's firmware variables. `domain` is a <domain>.
#pragma once

#include <pugixml.hpp>

#include "base/file.h"

namespace gangway::libvirt {

Path variables_file_of(pugi::xml_node domain);  // empty if it has none
// QEMU has the tables of an image in its memory, so only a raw file can be written behind its back.
bool has_raw_variables(pugi::xml_node domain);
// Why the domain cannot take the file along while it is suspended, or empty. It blocks.
std::string why_variables_stay(pugi::xml_node domain);

}  // namespace gangway::libvirt
