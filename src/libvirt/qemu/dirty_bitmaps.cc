#include "libvirt/qemu/dirty_bitmaps.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <set>

#include "libvirt/qemu/monitor.h"

namespace gangway::libvirt {
namespace {

using disks::kChunkBytes;
using nlohmann::json;

constexpr char kPrefix[] = "gangway-writes-", kEmptyNode[] = "gangway-empty";

// QEMU's BdrvDirtyBitmap and HBitmap, which are the same in its releases 7.2 and 10.
struct QemuBitmap {
  uint64_t node;
  uint64_t tree;
  uint8_t is_busy;
  uint64_t successor;
  uint64_t name;
  uint64_t bytes;
  uint8_t is_disabled;
};
struct QemuBitTree {
  uint64_t bytes;
  uint64_t bits;
  uint64_t set_bits;
  int32_t shift;
  uint64_t unused;
  std::array<uint64_t, 7> levels;  // the last has a bit for each chunk
  std::array<uint64_t, 7> words;
};

// These calls may wait for a QEMU that is held still, so they hold up none that resumes it.
json order_for_disk(const std::string& uri, const std::string& uuid, std::string command,
                    json arguments) {
  return Connection::shared(uri).call(
      "tracking the writes to its disks", "writes of " + uuid,
      [uuid, command = std::move(command), arguments = std::move(arguments)](virConnectPtr to) {
        return order_qemu(get_domain(to, uuid).get(), command, arguments);
      });
}

// QEMU has a file's name as its domain's XML spells it, perhaps with "//" or "..".
bool is_name_of(const Path& spelled, const Path& plain) {
  return spelled == plain ||
         (spelled.lexically_normal() == plain && std::filesystem::equivalent(spelled, plain));
}

uint64_t size_of(const json& node) {
  return node.value(json::json_pointer("/image/virtual-size"), uint64_t{0});
}

bool has_size(const std::string& uri, const std::string& uuid, const std::string& name,
              uint64_t bytes) {
  const json nodes = order_for_disk(uri, uuid, "query-named-block-nodes", {{"flat", true}});
  return std::ranges::any_of(nodes, [&](const json& node) {
    return node.value("node-name", "") == name && size_of(node) == bytes;
  });
}

Error resized() {
  return Error(Error::kConflict, "a disk was resized or unplugged during its move");
}

}  // namespace

// Newer releases of libvirt put no node above the file of a raw disk.
std::optional<WrittenDisk> find_written_disk(const std::string& uri, const std::string& uuid,
                                             const Path& path) {
  json top;
  std::set<std::string> names;
  for (const json& node : order_for_disk(uri, uuid, "query-named-block-nodes", {{"flat", true}})) {
    names.insert(node.value("node-name", ""));
    // An image whose backing file is not the one in its header has its options in place of a name.
    std::string file = node.value("file", "");
    if (file.starts_with("json:"))
      file = json::parse(file.substr(5)).value(json::json_pointer("/file/filename"), "");
    const std::string driver = node.value("drv", "");
    if (node.value("ro", true) || driver == "copy-on-read" || driver == "throttle" ||
        !is_name_of(file, path)) {
      continue;
    }
    if (!top.is_null() && top["drv"] != "file" && driver != "file")
      throw Error(Error::kConflict, "QEMU writes to {:.200} in two ways", path.string());
    if (top.is_null() || driver != "file") top = node;
  }
  if (top.is_null()) return std::nullopt;
  WrittenDisk disk{top.value("node-name", ""), top["drv"] == "file" ? "raw" : top.value("drv", ""),
                   size_of(top)};
  if (top["drv"] == "file" && names.contains(disk.node.substr(0, disk.node.rfind('-')) + "-format"))
    throw Error(Error::kConflict, "QEMU does not say how it writes to {:.200}", path.string());
  for (const json& bitmap : top.value("dirty-bitmaps", json::array())) {
    if (bitmap.value("persistent", true) || !bitmap.value("name", "").starts_with(kPrefix))
      continue;
    order_for_disk(uri, uuid, "block-dirty-bitmap-remove",
                   {{"node", disk.node}, {"name", bitmap["name"]}});
  }
  return disk;
}

DirtyBitmaps::DirtyBitmaps(std::string uri, std::string uuid, const guest::Process& qemu,
                           std::string node, uint64_t bytes)
    : uri_(std::move(uri)),
      uuid_(std::move(uuid)),
      qemu_(qemu),
      node_(std::move(node)),
      bytes_(bytes) {
  bitmaps_.back().is_disabled = true;
  for (Bitmap& bitmap : bitmaps_) {
    bitmap.name = fmt::format("{}{:016x}", kPrefix, random_id());
    order_for_disk(uri_, uuid_, "block-dirty-bitmap-add",
                   {{"node", node_},
                    {"name", bitmap.name},
                    {"granularity", kChunkBytes},
                    {"disabled", bitmap.is_disabled}});
  }
  set_last_bit(bitmaps_.back());
  find_in_heap();
  peek();
}

// Only a write sets a bit. So this writes to a node that stores nothing, and copies the bit.
void DirtyBitmaps::set_last_bit(const Bitmap& bitmap) const {
  const auto work = [uuid = uuid_, node = node_, bytes = bytes_,
                     name = bitmap.name](virConnectPtr to) {
    const DomainHandle domain = get_domain(to, uuid);
    const json empty = {{"node-name", kEmptyNode}}, mark = {{"node", kEmptyNode}, {"name", "mark"}};
    ask_qemu(domain.get(), "blockdev-del", empty);  // a dead daemon may have left it
    order_qemu(domain.get(), "blockdev-add",
               {{"driver", "null-co"}, {"node-name", kEmptyNode}, {"size", bytes}});
    order_qemu(domain.get(), "block-dirty-bitmap-add",
               {{"node", kEmptyNode}, {"name", "mark"}, {"granularity", kChunkBytes}});
    order_qemu(
        domain.get(), "human-monitor-command",
        {{"command-line", fmt::format(R"(qemu-io {} "write -q {} 1")", kEmptyNode, bytes - 1)}});
    ask_qemu(domain.get(), "block-dirty-bitmap-merge",
             {{"node", node}, {"target", name}, {"bitmaps", json::array({mark})}});
    order_qemu(domain.get(), "blockdev-del", empty);
  };
  Connection::shared(uri_).call("marking the end of its disk", "writes of " + uuid_, work);
}

// One that stays does no harm, and the next move removes it.
DirtyBitmaps::~DirtyBitmaps() {
  try {
    for (const Bitmap& bitmap : bitmaps_) {
      if (qemu_.is_alive()) order("block-dirty-bitmap-remove", bitmap);
    }
  } catch (const Error& error) {
    spdlog::debug("{}: uuid={}", error.what(), uuid_);
  }
}

void DirtyBitmaps::order(std::string command, const Bitmap& bitmap) const {
  order_for_disk(uri_, uuid_, std::move(command), {{"node", node_}, {"name", bitmap.name}});
}

// QEMU's main thread makes those records, so they are in the main heap.
void DirtyBitmaps::find_in_heap() {
  const uint64_t bytes = bytes_;
  heap_.visit_parts(sizeof bytes, [&](uint64_t begin, const std::string& part) {
    for (size_t at = 0; at + sizeof bytes <= part.size(); at += sizeof bytes) {
      if (load<uint64_t>(&as_bytes(part)[at]) != bytes) continue;
      for (Bitmap& bitmap : bitmaps_) {
        const Bitmap candidate{bitmap.name, begin + at - offsetof(QemuBitmap, bytes),
                               bitmap.is_disabled};
        if (read_bits(candidate)) bitmap = candidate;
      }
    }
  });
  if (std::ranges::count(bitmaps_, 0, &Bitmap::address) == 0) return;
  // They are found by the disk's size, which may have changed since it was read.
  if (!has_size(uri_, uuid_, node_, bytes_)) throw resized();
  throw Error(
      Error::kConflict,
      "its QEMU keeps dirty bitmaps in a way that Gangway does not know; use `virsh migrate "
      "--copy-storage-all`");
}

// Nothing unless that bitmap is there, is as it was made, and has the disk's size. Bits are only
// added while it is read. A resize moves them, so the records are read again afterwards.
std::optional<std::string> DirtyBitmaps::read_bits(const Bitmap& bitmap) const {
  const uint64_t bits = (bytes_ + kChunkBytes - 1) / kChunkBytes, words = (bits + 63) / 64;
  const auto read_tree = [&]() -> std::optional<QemuBitTree> {
    const auto record = heap_.value_at<QemuBitmap>(bitmap.address);
    if (!record || record->bytes != bytes_ || (record->is_disabled != 0) != bitmap.is_disabled ||
        record->successor != 0 ||
        heap_.text_at(record->name, bitmap.name.size() + 1) != bitmap.name + '\0') {
      return std::nullopt;
    }
    const auto tree = heap_.value_at<QemuBitTree>(record->tree);
    const bool fits = tree && tree->bytes == bytes_ && tree->bits == bits &&
                      tree->shift == std::countr_zero(kChunkBytes) && tree->words.back() == words;
    return fits ? tree : std::nullopt;
  };
  const auto before = read_tree();
  if (!before) return std::nullopt;
  std::string level = heap_.text_at(before->levels.back(), 8 * words);
  const auto after = read_tree();
  if (!after || after->levels != before->levels || level.size() != 8 * words) return std::nullopt;
  return level;
}

disks::Extents DirtyBitmaps::peek() const {
  const std::optional<std::string> level = read_bits(bitmaps_[0]);
  const std::optional<std::string> mark = read_bits(bitmaps_.back());
  if (!qemu_.is_alive()) throw Error(Error::kFailed, "its QEMU has ended");
  if (!level || !mark || mark->find_first_not_of('\0') == std::string::npos) throw resized();
  disks::Extents written;
  for (size_t at = 0; at < level->size(); at += 8) {
    for (auto word = load<uint64_t>(&as_bytes(*level)[at]); word != 0; word &= word - 1)
      written.push_back({(8 * at + std::countr_zero(word)) * kChunkBytes, kChunkBytes});
  }
  return written;
}

disks::Extents DirtyBitmaps::take() {
  if (peek().empty()) return {};
  order("block-dirty-bitmap-clear", bitmaps_[1]);
  disks::Extents written = peek();
  std::swap(bitmaps_[0], bitmaps_[1]);
  return written;
}

}  // namespace gangway::libvirt
