#include "guest/tracker.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "base/error.h"

namespace gangway::guest {
namespace {

// PAGEMAP_SCAN, from Linux 6.7. Debian 12's headers predate it.
struct Region {
  uint64_t start, end, categories;
};
struct Scan {
  uint64_t size, flags, start, end, walk_end, vec, vec_len, max_pages;
  uint64_t category_inverted, category_mask, category_anyof_mask, return_mask;
};
constexpr auto kPagemapScan = _IOWR('f', 16, Scan);
constexpr uint64_t kProtectMatching = 1 << 0;
constexpr uint64_t kFailUnlessRegistered = 1 << 1;
constexpr uint64_t kWritten = 1 << 1;

constexpr size_t kRegionsPerScan = 4096;

// Reports the written pages and protects them again. Returns how many regions it filled, or -1.
int scan(const File& pagemap, uint64_t& start, uint64_t end, std::span<Region> regions) {
  Scan request{.size = sizeof(Scan),
               .flags = kProtectMatching | kFailUnlessRegistered,
               .start = start,
               .end = end,
               .vec = reinterpret_cast<uintptr_t>(regions.data()),
               .vec_len = regions.size(),
               .category_mask = kWritten,
               .return_mask = kWritten};
  const int count = ::ioctl(pagemap.descriptor(), kPagemapScan, &request);
  if (count >= 0) start = request.walk_end;
  return count;
}

// The addresses at which a process has mapped all of a file.
std::vector<uint64_t> mappings_of(const File& file, uint64_t size, pid_t pid) {
  struct stat status{};
  if (::fstat(file.descriptor(), &status) != 0) throw system_error("examining a guest's memory");
  std::vector<uint64_t> addresses;
  std::ifstream maps(fmt::format("/proc/{}/maps", pid));
  if (!maps) throw system_error(fmt::format("reading the mappings of process {}", pid));
  for (std::string line; std::getline(maps, line);) {
    uint64_t begin = 0, end = 0, offset = 0, inode = 0;
    char dash = 0;
    std::string access, device;
    std::istringstream(line) >> std::hex >> begin >> dash >> end >> access >> offset >> device >>
        std::dec >> inode;
    if (inode == status.st_ino && offset == 0 && end - begin == size) {
      addresses.push_back(begin);
    }
  }
  return addresses;
}

}  // namespace

void Tracker::attach() {
  File pagemap = File::open(fmt::format("/proc/{}/pagemap", process_.pid()), O_RDONLY);
  for (const uint64_t address : mappings_of(memory_, size_, process_.pid())) {
    if (!process_.is_alive()) return;
    Region region{};
    uint64_t start = address;
    if (scan(pagemap, start, address + kPageSize, {&region, 1}) < 0) continue;
    begin_ = address;
    tracking_ = true;
    pagemap_ = std::move(pagemap);
    return;
  }
}

std::optional<std::vector<PageRange>> Tracker::take_dirty(PageRange within) {
  {
    const std::lock_guard lock(attaching_);
    if (!attached_) attach();
    attached_ = true;
  }
  const uint64_t end = begin_ + uint64_t{within.end} * kPageSize;

  std::vector<PageRange> dirty;
  std::vector<Region> regions(kRegionsPerScan);
  // A scan may stop early with room left, so only its position tells that it is done.
  for (uint64_t next = begin_ + uint64_t{within.begin} * kPageSize;
       tracking_ && next < end && process_.is_alive();) {
    const uint64_t from = next;
    const int count = scan(pagemap_, next, end, regions);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0 || next <= from) tracking_ = false;  // the process has undone its registration
    for (const Region& region : std::span(regions).first(std::max(count, 0))) {
      const auto page = [&](uint64_t at) {
        return static_cast<PageNumber>((at - begin_) / kPageSize);
      };
      // Never scan a page twice, or the ranges could come out of order.
      next = std::max(next, region.end);
      if (!dirty.empty() && dirty.back().end == page(region.start)) {
        dirty.back().end = page(region.end);
      } else {
        dirty.push_back({page(region.start), page(region.end)});
      }
    }
  }
  if (!process_.is_alive()) throw Error(Error::kFailed, "the guest's process has ended");
  if (!tracking_) return std::nullopt;
  return dirty;
}

}  // namespace gangway::guest
