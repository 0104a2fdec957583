#include "guest/process/mappings.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>

#include <array>
#include <climits>

namespace gangway::guest::procfs {
namespace {

// The kernel's procmap_query, which Debian 12's headers lack.
struct Query {
  uint64_t size = sizeof(Query);
  uint64_t query_flags = 0, address = 0;
  uint64_t begin = 0, end = 0, flags = 0, page_bytes = 0, offset = 0, inode = 0;
  uint32_t device_major = 0, device_minor = 0, name_bytes = 0, build_id_bytes = 0;
  char* name = nullptr;
  char* build_id = nullptr;
};
constexpr unsigned long kQueryMapping = _IOWR('f', 17, Query);
constexpr uint64_t kWritable = 0x02, kShared = 0x08, kThisOrNext = 0x10;

std::optional<std::vector<Region>> find_in_list(pid_t pid, uint64_t begin, uint64_t end,
                                                bool only_shared) {
  const auto text = read(pid, "maps");
  if (!text) return std::nullopt;
  std::vector<Region> regions = parse_maps(*text);
  std::erase_if(regions, [&](const Region& region) {
    return region.end <= begin || region.begin >= end || (only_shared && !region.shared);
  });
  return regions;
}

std::optional<std::vector<Region>> find(pid_t pid, uint64_t begin, uint64_t end, bool only_shared) {
  const File maps(::open(fmt::format("/proc/{}/maps", pid).c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<Region> regions;
  std::array<char, PATH_MAX> name;
  for (uint64_t next = begin; next < end; next = regions.back().end) {
    Query query{.query_flags = kThisOrNext | (only_shared ? kShared : 0),
                .address = next,
                .name_bytes = name.size(),
                .name = name.data()};
    if (::ioctl(maps.descriptor(), kQueryMapping, &query) != 0)
      return errno == ENOENT ? regions : find_in_list(pid, begin, end, only_shared);
    if (query.begin >= end) break;
    regions.push_back({.begin = query.begin,
                       .end = query.end,
                       .writable = (query.flags & kWritable) != 0,
                       .shared = (query.flags & kShared) != 0,
                       .file = {query.device_major, query.device_minor, query.inode},
                       .offset = query.offset,
                       .name = query.name_bytes > 0 ? name.data() : ""});
  }
  return regions;
}

}  // namespace

std::optional<std::vector<Region>> regions_overlapping(pid_t pid, uint64_t begin, uint64_t end) {
  return find(pid, begin, end, /*only_shared=*/false);
}

std::optional<std::vector<Region>> shared_regions(pid_t pid) {
  return find(pid, 0, UINT64_MAX, /*only_shared=*/true);
}

}  // namespace gangway::guest::procfs
