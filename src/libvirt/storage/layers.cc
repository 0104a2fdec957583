#include "libvirt/storage/layers.h"

#include <algorithm>

#include "libvirt/storage/identity.h"
#include "libvirt/storage/open_disks.h"

namespace gangway::libvirt {
namespace {

// A relative name with a colon is a protocol to QEMU, as in "json:" or "nbd:".
Layer backing_of(const Layer& image, const Qcow2Header& header) {
  const std::string& name = header.backing_name;
  if (name.find(':') < name.find('/'))
    throw Error(Error::kInvalid, "{:.200} has a backing image that is no file",
                image.path.string());
  return {.path = image.path.parent_path() / name,
          .format = header.backing_format,
          .is_named_by_header = true};
}

// "FOLDER/.." leads nowhere on a host without that folder. A host that has the chain has only the
// folders of its images.
bool needs_no_other_folder(const Path& written, const std::vector<Layer>& above) {
  Path folder;
  const auto is_in_folder = [&](const Path& image) {
    return image.native().starts_with((folder / "").lexically_normal().native());
  };
  for (const Path& part : written) {
    if (part == ".." && !is_in_folder(written.lexically_normal()) &&
        std::ranges::none_of(above, is_in_folder, &Layer::path)) {
      return false;
    }
    folder /= part;
  }
  return true;
}

}  // namespace

Path plain_name(const Path& written) {
  Path plain = written.lexically_normal();
  if (std::ranges::count(written, "..") == 0) return plain;
  const auto id = file_id(written);
  return !id || id == file_id(plain) ? plain : written;
}

std::vector<Layer> layers_of(virConnectPtr connection, pugi::xml_node disk,
                             const std::function<Path(const Path&)>& content_of) {
  constexpr size_t kMaxDepth = 200;  // as in libvirt
  std::vector<Layer> layers;
  const auto add = [&](Layer layer) {
    if (layers.size() == kMaxDepth) throw Error(Error::kInvalid, "a backing chain has no end");
    if (needs_no_other_folder(layer.path, layers)) layer.path = plain_name(layer.path);
    if (layer.format != "raw") {
      if (const Path content = content_of(layer.path); !content.empty())
        layer.header = header_of(content);
    }
    if (layer.header && layer.header->hides_backing_name) layer.header.reset();
    layers.push_back(std::move(layer));
  };
  for (pugi::xml_node node = disk; node.child("source"); node = node.child("backingStore")) {
    const Path path = path_of_layer(connection, node);
    if (!path.is_absolute()) continue;
    add({.path = path,
         .format = node.select_node("(driver|format)/@type").attribute().as_string("raw"),
         .is_file = node.attribute("type").as_string("file") == std::string_view("file")});
    if (node.child("backingStore")) continue;
    for (Layer last = layers.back(); last.header && !last.header->backing_name.empty();
         last = layers.back()) {
      add(backing_of(last, *last.header));
    }
  }
  return layers;
}

}  // namespace gangway::libvirt
