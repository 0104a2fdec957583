// Looks at files that may be missing. A file is absent only if the kernel says that its name leads
// to none. Any other failure throws Error::kUnknown, since whoever asks may go on to commit or to
// delete. The calls block.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <vector>

#include "base/error.h"
#include "base/file.h"

namespace gangway {

// `flags` are those of fstatat().
std::optional<struct stat> stat_or_absent(const Path& path, int flags = 0);
// Also nothing where root may not look, as on a file server that squashes it.
std::optional<struct stat> stat_if_visible(const Path& path, int flags = 0);

std::optional<std::string> read_or_absent(const Path& path);
std::vector<Path> list_or_absent(const Path& directory);  // empty if there is none

// For the errno of any other call about that path. It returns only if the file is absent.
void require_absent(int error, const Path& path);

}  // namespace gangway
