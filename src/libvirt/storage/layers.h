// Finds the images of a disk as libvirt does: by the XML as far as that goes, and then by the
// headers. It never guesses a format, since a guest can give its raw disk any header.
#pragma once

#include <functional>
#include <pugixml.hpp>

#include "libvirt/connection/connection.h"
#include "libvirt/storage/qcow2.h"

namespace gangway::libvirt {

struct Layer {
  Path path;  // its plain_name(), unless it leads through a folder that has none of the chain
  std::string format;   // empty if an image does not say that of its backing file
  bool is_file = true;  // and is named by its path: not a block device, or a pool's volume
  bool is_named_by_header = false;
  std::optional<Qcow2Header> header{};  // if it is read, and is an ordinary one
};

// Without "//", "." and "..", unless that leads to another file, as ".." does after a link. It
// blocks.
Path plain_name(const Path& written);

// From the top down, without those on the network. `content_of` says where to read a header; if it
// gives an empty path, none is read. It blocks, and is for the work of a Connection's call.
std::vector<Layer> layers_of(virConnectPtr connection, pugi::xml_node disk,
                             const std::function<Path(const Path&)>& content_of);

}  // namespace gangway::libvirt
