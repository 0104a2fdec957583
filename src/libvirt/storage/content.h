// Digests of whole files, by which a copy of a base image or medium is compared with its original.
// Any thread may call.
#pragma once

#include <optional>

#include "base/file.h"

namespace gangway::libvirt {

std::string digest_of_content(const File& file);  // blocks, and throws the system's error

// The digest of the file as it is now, if that is known. Otherwise the file is read in the
// background, and the caller should ask again. Empty if the last reading has failed; another is
// begun only after a while. A move never relies on these digests.
std::optional<std::string> poll_digest(const Path& path);
int percent_read(const Path& path);  // by that reading; 0 if none is under way

}  // namespace gangway::libvirt
