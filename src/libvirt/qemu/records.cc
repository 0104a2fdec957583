#include "libvirt/qemu/records.h"

#include "base/lists.h"
#include "base/names.h"
#include "libvirt/qemu/ram_block_record.h"
#include "libvirt/qemu/ram_blocks.h"

namespace gangway::libvirt {
namespace {

constexpr size_t kMaxRecords = 65'536;

// The start of QEMU's SaveStateEntry. That of "ram" is listed before those of ordinary devices.
struct QemuSaver {
  static constexpr uint64_t kBytesBefore = 0;

  uint64_t next;
  uint64_t link_to_it;
  char padded_name[256];
  uint32_t instance;
  uint32_t unused[5];
  uint64_t handlers;  // 0 for an ordinary device, which is saved from a description
  uint64_t description;
  uint64_t device;

  std::string_view name() const {
    return {padded_name, ::strnlen(padded_name, sizeof padded_name)};
  }
};
constexpr char kSaverOfRam[sizeof QemuSaver::padded_name] = "ram";

}  // namespace

// A record that has been freed keeps its content, but the list no longer points to it.
template <typename Record>
bool QemuRecords::is_listed(uint64_t address, const Record& record) const {
  return heap_.value_at<uint64_t>(record.link_to_it) == address;
}

template <typename Record>
std::vector<Record> QemuRecords::list_from(uint64_t address) const {
  std::vector<Record> records;
  while (address != 0) {
    const auto record = heap_.value_at<Record>(address + Record::kBytesBefore);
    if (!record || !is_listed(address, *record) || records.size() == kMaxRecords)
      throw Error(Error::kFailed, "its QEMU has ended, or has changed its devices just now");
    records.push_back(*record);
    address = record->next;
  }
  return records;
}

QemuRecords::QemuRecords(const guest::ProcessMemory& large_blocks) : heap_(large_blocks.process()) {
  // Several blocks may be the largest, and QEMU lists those in an order of its own.
  const uint64_t most_bytes = large_blocks.blocks().front().bytes;
  std::vector<uint64_t> largest;
  for (const guest::Block& block : large_blocks.blocks()) {
    if (block.bytes == most_bytes) largest.push_back(block.address);
  }
  std::set<uint64_t> records;  // the addresses of theirs
  const auto search = [&](uint64_t address, Bytes heap) {
    for (size_t at = 0; at + sizeof(QemuRamBlock) <= heap.size(); at += alignof(QemuRamBlock)) {
      const uint8_t* here = &heap[at];
      if (has(largest, load<uint64_t>(here))) {
        const auto record = load<QemuRamBlock>(here);
        const uint64_t start = address + at - QemuRamBlock::kBytesBefore;
        if (record.max_bytes == most_bytes && is_listed(start, record)) records.insert(start);
      }
      const uint8_t* name = here + offsetof(QemuSaver, padded_name);
      if (*name == 'r' && std::memcmp(name, kSaverOfRam, sizeof kSaverOfRam) == 0 &&
          is_listed(address + at, load<QemuSaver>(here)))
        saver_of_ram_ = address + at;
    }
    return records.size() >= largest.size() && saver_of_ram_ != 0;
  };
  if (!search_heaps(large_blocks.process(), large_blocks.blocks(), Until::kFound, search))
    throw Error(Error::kFailed, "its QEMU's lists of RAM blocks and devices were not found");
  size_t longest = 0;
  for (const uint64_t start : records) {
    const size_t length = list_from<QemuRamBlock>(start).size();
    if (length > longest) largest_block_ = start;
    longest = std::max(longest, length);
  }
}

SmallBlocks QemuRecords::read_small_blocks() const {
  SmallBlocks blocks;
  uint64_t total = 0;
  for (const QemuRamBlock& block : list_from<QemuRamBlock>(largest_block_)) {
    if (block.bytes > kMaxSmallBlockBytes || !block.migrates()) continue;
    total += block.bytes;
    if (total > kMaxSmallBlocksBytes) {
      throw Error(Error::kFailed, "its small RAM blocks have more than {}",
                  format_bytes(kMaxSmallBlocksBytes));
    }
    const std::string& content = blocks[block.name()] = heap_.text_at(block.address, block.bytes);
    if (content.size() != block.bytes)
      throw Error(Error::kFailed, "its RAM block \"{}\" cannot be read", plain_ascii(block.name()));
  }
  return blocks;
}

std::set<std::string> QemuRecords::write_small_blocks(const SmallBlocks& blocks) const {
  std::set<std::string> written;
  for (const QemuRamBlock& block : list_from<QemuRamBlock>(largest_block_)) {
    const auto found = blocks.find(block.name());
    if (block.migrates() && found != blocks.end() && found->second.size() == block.bytes &&
        heap_.write_at(block.address, found->second)) {
      written.insert(found->first);
    }
  }
  return written;
}

LargeBlocks QemuRecords::list_large_blocks() const {
  LargeBlocks blocks;
  for (const QemuRamBlock& block : list_from<QemuRamBlock>(largest_block_)) {
    if (block.bytes > kMaxSmallBlockBytes && block.migrates()) blocks[block.name()] = block.bytes;
  }
  return blocks;
}

std::vector<QemuRecords::Region> QemuRecords::list_regions() const {
  std::vector<Region> regions;
  uint64_t record = largest_block_;
  for (const QemuRamBlock& block : list_from<QemuRamBlock>(largest_block_)) {
    // That is the last of the fields that QemuRamBlock leaves out.
    const auto region =
        heap_.value_at<uint64_t>(record + QemuRamBlock::kBytesBefore - sizeof(uint64_t));
    if (block.bytes > kMaxSmallBlockBytes && region)
      regions.push_back({{block.address, block.bytes}, *region});
    record = block.next;
  }
  return regions;
}

std::vector<std::string> QemuRecords::devices() const {
  std::vector<std::string> names;
  for (const QemuSaver& saver : list_from<QemuSaver>(saver_of_ram_))
    names.push_back(fmt::format("{} {}", saver.name(), saver.instance));
  return names;
}

std::optional<uint64_t> QemuRecords::find_device(std::string_view name) const {
  for (const QemuSaver& saver : list_from<QemuSaver>(saver_of_ram_)) {
    if (saver.name() == name) return saver.device;
  }
  return std::nullopt;
}

std::vector<uint64_t> QemuRecords::find_devices(std::string_view type) const {
  std::vector<uint64_t> devices;
  for (const QemuSaver& saver : list_from<QemuSaver>(saver_of_ram_)) {
    if (saver.name().substr(saver.name().rfind('/') + 1) == type) devices.push_back(saver.device);
  }
  return devices;
}

// Of those with handlers, "slirp" is saved all the same. The two of disks are idle unless libvirt
// copies them.
std::string QemuRecords::find_unsaved_device() const {
  constexpr std::string_view kHarmless[] = {"ram", "slirp", "block", "dirty-bitmap"};
  const std::vector<QemuSaver> savers = list_from<QemuSaver>(saver_of_ram_);
  if (savers.front().handlers == 0)
    throw Error(Error::kFailed, "its QEMU's list of devices has an unknown form");
  for (const QemuSaver& saver : savers) {
    if (saver.handlers != 0 && std::ranges::count(kHarmless, saver.name()) == 0)
      return plain_ascii(std::string(saver.name()));
  }
  return "";
}

std::vector<std::string> differing_blocks(const SmallBlocks& wanted, const SmallBlocks& found) {
  std::vector<std::string> names;
  for (const auto& [name, content] : wanted) {
    const auto other = found.find(name);
    if (other == found.end() || other->second != content) names.push_back(plain_ascii(name));
  }
  return names;
}

}  // namespace gangway::libvirt
