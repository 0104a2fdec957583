// Finds the entries of guests.allow that can never match anything, such as a misspelt one.
#pragma once

#include <string>
#include <vector>

namespace gangway::libvirt {

// Throws Error::kInvalid for the first entry that is neither an absolute path, nor a setting, nor a
// part of a domain's XML in the words of this host's libvirt. It blocks.
void check_allow_entries(const std::vector<std::string>& entries);

}  // namespace gangway::libvirt
