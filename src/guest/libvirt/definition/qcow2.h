// Reads qcow2 images that another process, on any host, may have open. It trusts nothing in them.
// The calls block, and return an empty value for a file that is no such image.
#pragma once

#include "base/file.h"

namespace gangway::guest::libvirt {

Path backing_file_of(const Path& path);

// The beginning of the first cluster of the guest's data that was written to the image, and that
// is not all zeros. QEMU keeps its second-level tables in memory, so this goes by the file's order.
std::string first_data_of(const Path& path);

}  // namespace gangway::guest::libvirt
