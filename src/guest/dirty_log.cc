#include "guest/dirty_log.h"

#include <fcntl.h>

#include "base/error.h"
#include "guest/pagemap_scan.h"

namespace gangway::guest {
namespace {

using pagemap::Region;

constexpr size_t kRegionsPerScan = 4096;

// Reports the written pages and protects them again. Returns how many regions it filled, or -1.
int scan(const File& file, uint64_t& start, uint64_t end, std::span<Region> regions) {
  pagemap::Scan request{.size = sizeof(request),
                        .flags = pagemap::kProtectMatching | pagemap::kFailUnlessRegistered,
                        .start = start,
                        .end = end,
                        .vec = reinterpret_cast<uintptr_t>(regions.data()),
                        .vec_len = regions.size(),
                        .category_mask = pagemap::kWritten,
                        .return_mask = pagemap::kWritten};
  const int count = ::ioctl(file.descriptor(), pagemap::kScan, &request);
  if (count >= 0) start = request.walk_end;
  return count;
}

}  // namespace

void DirtyLog::attach() {
  File pagemap = File::open(fmt::format("/proc/{}/pagemap", process_.pid()), O_RDONLY);
  const auto maps = procfs::read(process_.pid(), "maps");
  if (!maps) throw system_error(fmt::format("reading the mappings of process {}", process_.pid()));
  for (const auto& [address, end, offset] :
       procfs::mappings_of(procfs::FileId::of(memory_), *maps)) {
    if (!process_.is_alive()) return;
    if (offset != 0 || end - address != size_) continue;
    Region region{};
    uint64_t start = address;
    if (scan(pagemap, start, address + kPageSize, {&region, 1}) < 0) continue;
    begin_ = address;
    tracking_ = true;
    pagemap_ = std::move(pagemap);
    return;
  }
}

std::optional<procfs::Mapping> DirtyLog::mapping() const {
  if (!tracking_) return std::nullopt;
  return procfs::Mapping{begin_, begin_ + size_};
}

std::optional<std::vector<PageRange>> DirtyLog::take_dirty(PageRange within) {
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
