#include "libvirt/checks/named_disks.h"

#include "disks/custody.h"
#include "libvirt/checks/neighbours.h"
#include "libvirt/connection/status.h"
#include "libvirt/storage/belongings.h"
#include "libvirt/storage/open_disks.h"
#include "libvirt/storage/qcow2.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

struct Image {
  Path file;
  std::string format;  // empty if the administrator has not given it
};

Image parse_image(const std::string& named) {
  for (const std::string format : {"raw", "qcow2"}) {
    if (named.starts_with(format + ":/")) return {named.substr(format.size() + 1), format};
  }
  return {named, ""};
}

std::string target_of(pugi::xml_node disk) { return disk.child("target").attribute("dev").value(); }

std::string file_of(virConnectPtr connection, pugi::xml_node disk) {
  const Path path = path_of_layer(connection, disk);
  return path.empty() ? disk.child("source").attribute("name").value() : path.string();
}

void require_image(const std::string& target, const Path& file) {
  std::error_code ignored;
  if (file.is_absolute() &&
      (fs::is_regular_file(file, ignored) || fs::is_block_file(file, ignored)))
    return;
  throw Error(Error::kInvalid, "--disk {}: {:.200} is not the full path of an image here", target,
              file.string());
}

void point_at(pugi::xml_node layer, const Path& file) {
  const bool is_block = fs::is_block_file(file);
  layer.remove_attribute("type");
  layer.prepend_attribute("type") = is_block ? "block" : "file";
  layer.remove_child("source");
  layer.append_child("source").append_attribute(is_block ? "dev" : "file") = file.c_str();
}

// Names every layer down to the disk as it was, so that libvirt asks no header for their formats.
void stack_on(pugi::xml_node disk, pugi::xml_node was, std::span<const Path> between) {
  disk.remove_child("encryption");
  pugi::xml_node layer = disk.append_child("backingStore");
  for (const Path& file : between) {
    point_at(layer, file);
    layer.append_child("format").append_attribute("type") = "qcow2";
    layer = layer.append_child("backingStore");
  }
  layer.append_copy(was.attribute("type"));
  layer.append_child("format").append_attribute("type") =
      was.child("driver").attribute("type").as_string("raw");
  layer.append_copy(was.child("source")).append_copy(was.child("encryption"));
  layer.append_copy(was.child("backingStore"));
}

void check_may_use(std::span<const Path> layers, bool writes_first, Neighbours& neighbours,
                   const Allowed& allowed) {
  const auto check_one = [&](const Path& file, bool writes) {
    const std::string path = file.string();
    if (const auto why = why_forbidden((writes ? "write " : "read ") + path, allowed); !why.empty())
      throw Error(Error::kInvalid, "this host {}", why);
    if (const auto why = neighbours.why_taken((writes ? "write " : "base ") + path, allowed);
        !why.empty())
      throw Error(Error::kInvalid, "{}", why);
  };
  for (const Path& layer : layers) check_one(layer, writes_first && &layer == layers.data());
}

std::string format_in(pugi::xml_node layer) {
  return layer.select_node("driver/@type | format/@type").attribute().as_string("raw");
}

Path path_in(pugi::xml_node layer) {
  return layer.select_node("source/@file | source/@dev").attribute().value();
}

// Null if the definition has no such file below that layer.
pugi::xml_node layer_below(pugi::xml_node layer, const Path& file) {
  do {
    layer = layer.child("backingStore");
  } while (layer && !(file_id(file) && file_id(path_in(layer)) == file_id(file)));
  return layer;
}

// libvirt prefers a definition's chain to the headers, and an image may have been made anew under
// its old name. No guest can write the header of an image that is opened as qcow2.
void update_chain(pugi::xml_node layer, Neighbours& neighbours, const Allowed& allowed) {
  for (; format_in(layer) == "qcow2" && layer.child("backingStore");
       layer = layer.child("backingStore")) {
    const std::optional<Qcow2Header> header = header_of(path_in(layer));
    const std::vector<Path> chain = chain_of(path_in(layer));
    const Path next = chain.size() > 1 ? chain[1] : Path();
    const pugi::xml_node stated = layer.child("backingStore"), known = layer_below(layer, next);
    // It has been flattened, unless only the XML has ever named its base. Either guess may give the
    // guest wrong data.
    if (header && next.empty() && stated.child("source")) {
      if (const Path base = path_in(stated); file_id(base) || !file_id(base.parent_path())) {
        throw Error(
            Error::kInvalid,
            "{:.200} names no backing file, but the definition gives it {:.200}. If it needs that, "
            "name it with `qemu-img rebase -u`. If it has been flattened, first take that "
            "<backingStore> out on this host, with `virsh define` or `virsh edit`",
            path_in(layer).string(), base.empty() ? "one" : base.string());
      }
      layer.remove_child(stated);
      return;
    }
    if (!file_id(next) || known == stated) continue;
    if (!known)
      check_may_use({chain.begin() + 1, chain.end()}, /*writes_first=*/false, neighbours, allowed);
    layer.append_copy(known);
    layer.remove_child(stated);
  }
}

void set_image(pugi::xml_node disk, const Path& old, Image image, Neighbours& neighbours,
               const Allowed& allowed) {
  const std::string target = target_of(disk);
  require_image(target, image.file);
  if (const auto known = layer_below(disk, image.file); known && image.format.empty())
    image.format = format_in(known);
  if (image.format.empty() ? has_other_header(image.file)
                           : image.format != "raw" && image.format != "qcow2") {
    throw Error(
        Error::kInvalid,
        "--disk {0}: that file may have another format than raw or qcow2. If it is raw, say "
        "{0}=raw:FILE. Otherwise first give the domain that disk on this host, with `virsh "
        "define` or `virsh edit`",
        target);
  }
  const bool is_qcow2 = image.format != "raw" && read_qcow2_header(image.file);
  if (image.format == "qcow2" && !is_qcow2)
    throw Error(Error::kInvalid, "--disk {}: that file is no qcow2 image", target);
  const auto chain = is_qcow2 ? links_of_chain(image.file) : std::vector<ChainLink>{{image.file}};
  std::vector<Path> layers(chain.size());
  std::ranges::transform(chain, layers.begin(), &ChainLink::file);
  const auto is_old = [&](const Path& file) {
    return file_id(old) && file_id(file) == file_id(old);
  };
  const auto base = std::find_if(layers.begin() + 1, layers.end(), is_old);
  const bool is_overlay = base != layers.end();
  layers.erase(base, layers.end());
  if (is_qcow2 && image.format.empty() && !is_overlay) {
    throw Error(Error::kInvalid,
                "--disk {0}: that file has a qcow2 header, which a guest can also write to a raw "
                "disk. Give its format, as in {0}=raw:FILE or {0}=qcow2:FILE",
                target);
  }
  const auto has_data_file = [](const ChainLink& link) { return !link.data_file.empty(); };
  if ((!is_overlay && disk.select_node(".//encryption")) ||
      std::ranges::any_of(std::span(chain).first(layers.size()), has_data_file)) {
    throw Error(
        Error::kInvalid,
        "--disk {}: it has encryption or a data file, which a path does not describe. First "
        "give the domain that disk on this host, with `virsh define` or `virsh edit`",
        target);
  }
  check_may_use(layers, /*writes_first=*/true, neighbours, allowed);

  pugi::xml_document copy;
  const pugi::xml_node was = copy.append_copy(disk);
  for (const char* part : {"backingStore", "auth"}) disk.remove_child(part);
  point_at(disk, image.file);
  for (const pugi::xml_node label : was.child("source").children("seclabel"))
    disk.child("source").append_copy(label);
  disk.child("driver").attribute("type") = is_qcow2 ? "qcow2" : "raw";
  if (is_overlay) stack_on(disk, was, std::span(layers).subspan(1));
}

}  // namespace

DiskFiles written_disks_of(virConnectPtr connection, pugi::xml_node domain) {
  DiskFiles files;
  for (const auto& found : domain.select_nodes(kWrittenDisks))
    files[target_of(found.node())] = file_of(connection, found.node());
  return files;
}

std::map<Path, std::string> formats_of(virConnectPtr connection, pugi::xml_node domain) {
  std::map<Path, std::string> formats;
  for (const auto& found : domain.select_nodes(kWrittenDisks)) {
    for (auto layer = found.node(); layer.child("source"); layer = layer.child("backingStore")) {
      const pugi::xml_node source = layer.child("source");
      const Path file = source.attribute("volume") ? file_named(connection, name_of_volume(source))
                                                   : path_in(layer);
      if (file.is_absolute()) formats[file] = format_in(layer);
    }
  }
  return formats;
}

void set_disks(virConnectPtr connection, pugi::xml_node domain, const DiskFiles& named,
               const Allowed& allowed) {
  const DiskFiles own = written_disks_of(connection, domain);
  std::set<FileId> taken;
  for (const auto& [target, file] : named) {
    if (!own.contains(target)) throw Error(Error::kInvalid, "it writes to no disk {:.30}", target);
    if (const auto id = file_id(parse_image(file).file);
        id && !taken.insert(*id).second && named != own)
      throw Error(Error::kInvalid, "{:.200} is named for two disks", file);
  }
  Neighbours neighbours(connection, domain.child_value("uuid"));
  for (const auto& found : domain.select_nodes(kWrittenDisks)) {
    const std::string target = target_of(found.node());
    if (!named.contains(target)) continue;
    const Image image = parse_image(named.at(target));
    const Path old = own.at(target);
    const std::string format = format_in(found.node());
    const bool is_same = image.file == old || (file_id(old) && file_id(image.file) == file_id(old));
    if (!is_same || (!image.format.empty() && image.format != format)) {
      set_image(found.node(), old, image, neighbours, allowed);
    } else if (old.is_absolute() && !found.node().select_node("source/@protocol")) {
      // Its move has hidden it, and gives it its name only once this host is to keep the domain.
      const bool is_hidden = fs::exists(Path(kMoveFiles) / domain.child_value("uuid")) &&
                             !file_id(old) && disks::find_even_if_hidden(old);
      if (!is_hidden) require_image(target, old);
    }
    update_chain(found.node(), neighbours, allowed);
  }
}

}  // namespace gangway::libvirt
