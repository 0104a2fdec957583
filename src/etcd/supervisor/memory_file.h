#pragma once

#include "base/file.h"

// Files that etcd inherits, and reads at each connection. They need no room on a disk.
namespace gangway::etcd {

File memory_file(const char* what);

// Writes only if the text has changed. If etcd reads meanwhile, it refuses that one connection.
void overwrite(const File& file, const std::string& text);

// By which etcd opens the file that it has as that descriptor.
Path path_of_inherited(int descriptor);

}  // namespace gangway::etcd
