#pragma once

#include <string>

#include "base/file.h"

namespace gangway::libvirt {

// Returns a text that changes whenever swtpm has stored a TPM's permanent state, even the same one
// again. It is empty if there is none. `state` is as state_of_tpm(). It blocks.
std::string version_of_tpm(const Path& state);

}  // namespace gangway::libvirt
