#include "guest/process/pagemap.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include "base/error.h"
#include "base/units.h"

namespace gangway::guest {
namespace {

struct ScanRequest {
  uint64_t size, flags, start, end, walk_end, vec, vec_len, max_pages;
  uint64_t category_inverted, category_mask, category_anyof_mask, return_mask;
};
constexpr uint32_t kScan = _IOWR('f', 16, ScanRequest);
constexpr uint64_t kProtectMatching = 1 << 0;
constexpr uint64_t kFailUnlessRegistered = 1 << 1;

}  // namespace

Pagemap::Pagemap(pid_t pid) : file_(File::open(fmt::format("/proc/{}/pagemap", pid), O_RDONLY)) {}

std::vector<uint64_t> Pagemap::entries(uint64_t address, size_t pages) const {
  std::vector<uint64_t> entries(pages);
  const MutableBytes bytes(reinterpret_cast<uint8_t*>(entries.data()), pages * sizeof(uint64_t));
  if (file_.read_at(address / kPageSize * sizeof(uint64_t), bytes) != bytes.size()) {
    throw Error(Error::kFailed, "the guest's process has ended");
  }
  return entries;
}

std::vector<uint8_t> Pagemap::states(uint64_t address, size_t pages) const {
  const std::vector<uint64_t> all = entries(address, pages);
  std::vector<uint8_t> states(pages);
  for (size_t i = 0; i < pages; ++i) {
    states[i] =
        ((all[i] & kEntryPresent) != 0) * kPresent | ((all[i] & kEntrySwapped) != 0) * kSwapped;
  }
  return states;
}

// A call may stop early with room left, so only its position tells that it is done.
bool Pagemap::scan(uint64_t begin, uint64_t end, const Query& query,
                   const std::function<void(const Region&)>& visit) const {
  std::array<Region, 512> regions;
  while (begin < end) {
    ScanRequest request{.size = sizeof(request),
                        .flags = (query.protects ? kProtectMatching : 0) |
                                 (query.must_be_tracked ? kFailUnlessRegistered : 0),
                        .start = begin,
                        .end = end,
                        .vec = reinterpret_cast<uintptr_t>(regions.data()),
                        .vec_len = std::min<uint64_t>(regions.size(), (end - begin) / kPageSize),
                        .max_pages = query.stops_at_first ? 1U : 0U,
                        .category_inverted = query.inverted,
                        .category_mask = query.all,
                        .category_anyof_mask = query.any,
                        .return_mask = query.returned};
    const int count = ::ioctl(file_.descriptor(), kScan, &request);
    if (count < 0 || request.walk_end <= begin) return false;
    begin = request.walk_end;
    for (const Region& region : std::span(regions).first(count)) {
      begin = std::max(begin, region.end);  // some kernels say that they stopped before it
      visit(region);
      if (query.stops_at_first) return true;
    }
  }
  return true;
}

}  // namespace gangway::guest
