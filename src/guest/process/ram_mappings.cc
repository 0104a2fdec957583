#include "guest/process/ram_mappings.h"

#include <fcntl.h>
#include <sys/statfs.h>

#include "base/error.h"

namespace gangway::guest {

std::vector<Block> find_ram_blocks(const Process& process) {
  const auto smaps = procfs::read(process.pid(), "smaps");
  if (!smaps || !process.is_alive()) {
    throw Error(Error::kFailed, "the mappings of process {} cannot be read", process.pid());
  }
  std::vector<Block> blocks;
  for (const procfs::Region& region : procfs::parse_maps(*smaps)) {
    if (!region.writable || !region.has_flag("dc")) continue;
    // QEMU puts a guard page after each block, so mappings that touch are parts of one.
    if (blocks.empty() || blocks.back().address + blocks.back().bytes != region.begin) {
      blocks.push_back({region.begin, 0});
    }
    blocks.back().bytes += region.end - region.begin;
  }
  return blocks;
}

File try_open(const Process& process, std::string_view name) {
  return File(
      ::open(fmt::format("/proc/{}/{}", process.pid(), name).c_str(), O_RDONLY | O_CLOEXEC));
}

File open_mapped(const Process& process, uint64_t begin, uint64_t end) {
  return try_open(process, fmt::format("map_files/{:x}-{:x}", begin, end));
}

bool is_on(int64_t file_system, const File& file) {
  struct statfs system{};
  return ::fstatfs(file.descriptor(), &system) == 0 && system.f_type == file_system;
}

std::vector<procfs::Region> mappings_of(const Process& process, const Block& block) {
  auto regions =
      procfs::regions_overlapping(process.pid(), block.address, block.address + block.bytes);
  if (!regions)
    throw system_error(fmt::format("reading the mappings of process {}", process.pid()));
  return std::move(*regions);
}

}  // namespace gangway::guest
