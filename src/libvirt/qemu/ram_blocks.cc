#include "libvirt/qemu/ram_blocks.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "guest/process/procfs.h"
#include "libvirt/qemu/heap.h"
#include "libvirt/qemu/ram_block_record.h"
#include "libvirt/qemu/stream.h"

namespace gangway::libvirt {
namespace {

// Returns where the process's allocator may keep small objects, its main heap first.
std::vector<guest::Block> find_heaps(const guest::Process& qemu,
                                     const std::vector<guest::Block>& ram) {
  std::vector<guest::Block> heaps;
  for (const auto& region :
       guest::procfs::parse_maps(guest::procfs::read(qemu.pid(), "maps").value_or(""))) {
    const guest::Block heap{region.begin, region.end - region.begin};
    const auto is_ram = [&](const guest::Block& block) {
      return heap.address - block.address < block.bytes;
    };
    if (!region.writable || std::ranges::any_of(ram, is_ram)) continue;
    if (region.name == "[heap]") heaps.insert(heaps.begin(), heap);
    if (region.name.empty()) heaps.push_back(heap);
  }
  return heaps;
}

// Returns the names of these blocks, by address. The monitor would tell neither: libvirt keeps it
// to itself, and it does not answer while a domain is arriving. So this looks for QEMU's records,
// which it knows by their address and by two sizes.
std::map<uint64_t, std::string> find_names(const guest::Process& qemu,
                                           const std::vector<guest::Block>& blocks) {
  std::map<uint64_t, std::set<std::string>> found;
  search_heaps(qemu, blocks, Until::kEndOfHeap, [&](uint64_t, Bytes copy) {
    for (size_t at = 0; at + sizeof(QemuRamBlock) <= copy.size(); at += alignof(QemuRamBlock)) {
      const guest::Block seen{load<uint64_t>(copy.data() + at),
                              load<uint64_t>(copy.data() + at + offsetof(QemuRamBlock, max_bytes))};
      if (seen.bytes <= kMaxSmallBlockBytes || std::ranges::count(blocks, seen) == 0) continue;
      const auto record = load<QemuRamBlock>(copy.data() + at);
      const std::string name = record.name();
      if (record.bytes == seen.bytes && !name.empty()) found[seen.address].insert(name);
    }
    return found.size() == blocks.size();
  });

  std::map<uint64_t, std::string> names;
  std::set<std::string> distinct;
  for (const auto& [address, candidates] : found) {
    if (candidates.size() == 1) distinct.insert(names[address] = *candidates.begin());
  }
  if (distinct.size() != blocks.size()) {
    throw Error(Error::kFailed, "it has RAM blocks of equal size, and their names were not found");
  }
  return names;
}

}  // namespace

bool search_heaps(const guest::Process& qemu, const std::vector<guest::Block>& ram, Until until,
                  const std::function<bool(uint64_t, Bytes)>& search) {
  const QemuHeap memory(qemu);
  return std::ranges::any_of(find_heaps(qemu, ram), [&](const guest::Block& heap) {
    bool is_done = false;
    memory.visit_parts_of(heap.address, heap.address + heap.bytes, sizeof(QemuRamBlock),
                          [&](uint64_t address, const std::string& part) {
                            is_done = search(address, as_bytes(part));
                            return !is_done || until == Until::kEndOfHeap;
                          });
    return is_done;
  });
}

std::vector<guest::Block> find_large_blocks(const guest::Process& qemu) {
  return large_blocks_of(qemu, guest::find_ram_blocks(qemu));
}

std::vector<guest::Block> large_blocks_of(const guest::Process& qemu,
                                          std::vector<guest::Block> blocks) {
  std::erase_if(blocks,
                [](const guest::Block& block) { return block.bytes <= kMaxSmallBlockBytes; });
  if (blocks.empty()) throw Error(Error::kNotFound, "process {} has no RAM blocks", qemu.pid());
  std::ranges::sort(blocks, std::greater(), &guest::Block::bytes);
  if (std::ranges::adjacent_find(blocks, {}, &guest::Block::bytes) == blocks.end()) return blocks;
  const auto names = find_names(qemu, blocks);
  std::ranges::sort(blocks, {}, [&](const guest::Block& block) {
    return std::pair(~block.bytes, names.at(block.address));
  });
  return blocks;
}

size_t count_small_pages(const std::vector<guest::Block>& blocks) {
  size_t bytes = 0;
  for (const guest::Block& block : blocks) {
    if (block.bytes <= kMaxSmallBlockBytes) bytes += block.bytes;
  }
  return std::min(bytes, kMaxSmallBlocksBytes) / kPageSize;
}

}  // namespace gangway::libvirt
