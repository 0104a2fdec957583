#pragma once

#include <optional>

#include "base/file.h"

namespace gangway::libvirt {

// The other files that a qcow2 image names. Either may be empty.
struct Qcow2Header {
  Path backing_file;
  Path data_file;                   // older versions of libvirt know nothing of it
  std::string backing_name;         // as it is written there
  std::string backing_format;       // empty if it is not recorded
  bool hides_backing_name = false;  // it lies beyond the usual place
  bool is_encrypted = false;
  uint64_t bytes = 0;  // as the guest sees it

  bool operator==(const Qcow2Header&) const = default;
};

// Nothing if the file is no such image. It blocks, and throws Error if it cannot read the file.
std::optional<Qcow2Header> read_qcow2_header(const Path& image);
// The same for a path that may lead to anything. Also nothing if no QEMU here could use the header.
std::optional<Qcow2Header> header_of(const Path& file);

struct ChainLink {
  Path file;
  Path data_file{};
};
// The qcow2 image, and then its backing files. It throws if it cannot follow them.
std::vector<ChainLink> links_of_chain(const Path& image);
std::vector<Path> chain_of(const Path& image);  // only their files
// Whether it begins as an image in another of QEMU's formats does. It blocks and throws likewise.
bool has_other_header(const Path& image);

// For an image of firmware variables from another host. Throws Error::kCorrupt.
void check_names_no_file(std::string_view content);

}  // namespace gangway::libvirt
