#pragma once

#include <optional>

#include "base/file.h"

namespace gangway::libvirt {

// The other files that a qcow2 image names. Either may be empty.
struct Qcow2Header {
  Path backing_file;
  Path data_file;  // older versions of libvirt know nothing of it
};

// Nothing if the file is no such image. It blocks, and throws Error if it cannot read the file.
std::optional<Qcow2Header> read_qcow2_header(const Path& image);

}  // namespace gangway::libvirt
