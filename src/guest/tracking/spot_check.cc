#include "guest/tracking/spot_check.h"

#include <bit>
#include <map>
#include <ranges>

namespace gangway::guest {
namespace {

// A stretch is what one changed probe marks. In a large guest it is a huge page.
constexpr size_t kProbesInStretch = 4;
constexpr size_t kMaxPagesForProbe = page::DigestTable::kPagesInChunk / kProbesInStretch;
constexpr size_t kMinProbes = 512;  // they tell a share to within 2% of the memory
// A larger guest gets about this many first, and the others only if those have found much.
constexpr size_t kFirstProbes = 2048;

struct Probed {
  std::vector<PageNumber> changed;
  size_t nonzero = 0;
};

// Reads one random page in each `stride`.
Task<Probed> probe(LocalGuest& guest, const UsedMemory& used, size_t stride) {
  constexpr size_t kProbesInJob = 256;
  const uint64_t seed = random_id();
  std::mutex mutex;
  Probed all;
  const auto probe_some = [&](size_t begin, size_t end) {
    std::vector<PageNumber> probes;
    size_t nonzero = 0;
    for (size_t first = begin * stride; first < end * stride; first += stride) {
      const PageNumber page = used.page(first + page::hash_text("", seed + first) % stride);
      nonzero += guest.table().tag(page) != page::Tag{};
      if (!guest.is_stale(page)) probes.push_back(page);
    }
    const std::vector<PageNumber> changed = find_outdated(guest.memory(), guest.table(), probes);
    const std::lock_guard lock(mutex);
    all.changed.insert(all.changed.end(), changed.begin(), changed.end());
    all.nonzero += nonzero;
  };
  co_await sweeping().for_slices(used.pages() / stride, kProbesInJob, probe_some);
  co_return all;
}

Task<std::vector<PageRange>> find_outdated_stretches(LocalGuest& guest, const UsedMemory& used,
                                                     double tolerance) {
  const size_t stride =
      std::bit_floor(std::clamp<size_t>(used.pages() / kMinProbes, 1, kMaxPagesForProbe));
  if (used.pages() / stride > 2 * kFirstProbes) {
    const Probed first = co_await probe(guest, used, used.pages() / kFirstProbes);
    if (first.nonzero >= kMinProbes && first.changed.size() <= tolerance * first.nonzero)
      co_return std::vector<PageRange>();
  }
  const auto [changed, nonzero] = co_await probe(guest, used, stride);
  if (changed.size() <= tolerance * nonzero) co_return std::vector<PageRange>();

  const size_t length = kProbesInStretch * stride;
  std::map<PageNumber, size_t> hits;  // by the stretch's first page
  for (const PageNumber page : changed) ++hits[page - page % length];
  // The stretches that were hit once tell how much has changed in those that were not hit at all.
  // That is the Good-Turing estimate.
  if (std::ranges::count(std::views::values(hits), 1) > tolerance * nonzero)
    co_return used.chunks();
  std::vector<PageRange> stretches;
  for (const PageNumber begin : std::views::keys(hits))
    stretches.push_back({begin, static_cast<PageNumber>(std::min(begin + length, guest.pages()))});
  co_return stretches;
}

}  // namespace

Task<> spot_check(LocalGuest& guest, double tolerance) {
  const UsedMemory used = co_await guest.survey_use(sweeping());
  for (const PageRange stretch : co_await find_outdated_stretches(guest, used, tolerance))
    guest.tracker().set_stale(stretch);
}

}  // namespace gangway::guest
