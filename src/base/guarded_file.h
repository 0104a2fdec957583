// Files in a directory that another user can write, such as QEMU's or swtpm's. That user can put a
// link in any place, and so make root read or write another file. These calls follow only links
// that root or the caller's own user has made, and throw Error::kDenied for any other. They block.
#pragma once

#include "base/file.h"

namespace gangway {

// Where an absolute path leads. A part that is missing, or hidden from root, is taken as it is.
Path resolve_guarded(const Path& path);

// Opens a regular file or, with O_DIRECTORY, a directory. It opens no device and no FIFO.
File open_guarded(const Path& path, int flags);

// A name for an open file. It leads to that file whatever happens to the file's own name.
Path name_of_open(const File& file);

std::string read_guarded(const Path& path, size_t max_bytes);
void replace_guarded(const Path& path, std::string_view content);  // as replace_file()
void remove_guarded(const Path& path);  // of a file, if its directory has one of that name

}  // namespace gangway
