#include "guest/tracking/spot_check.h"

namespace gangway::guest {
namespace {

// A stretch is what one changed probe marks. In a large guest it is a huge page.
constexpr size_t kProbesInStretch = 4;
constexpr size_t kMaxPagesForProbe = page::DigestTable::kPagesInChunk / kProbesInStretch;
constexpr size_t kMinProbes = 512;  // they tell a share to within 2% of the memory

std::vector<PageRange> find_outdated_stretches(LocalGuest& guest, double tolerance, uint64_t seed) {
  const page::DigestTable& table = guest.table();
  const size_t stride = std::clamp<size_t>(guest.pages() / kMinProbes, 1, kMaxPagesForProbe);
  std::vector<PageNumber> probes;
  size_t nonzero = 0;
  for (size_t first = 0; first + stride <= guest.pages(); first += stride) {
    const PageNumber page = first + page::hash_text("", seed + first) % stride;
    nonzero += table.tag(page) != page::Tag{};
    if (!guest.is_stale(page)) probes.push_back(page);
  }
  const std::vector<PageNumber> changed = find_outdated(guest.memory(), table, probes);
  if (changed.size() <= tolerance * nonzero) return {};

  const size_t length = kProbesInStretch * stride;
  std::vector<uint8_t> hits((guest.pages() - 1) / length + 1);
  for (const PageNumber page : changed) ++hits[page / length];
  // The stretches that were hit once tell how much has changed in those that were not hit at all.
  // That is the Good-Turing estimate.
  const bool is_scattered = std::ranges::count(hits, 1) > tolerance * nonzero;
  std::vector<PageRange> stretches;
  for (size_t i = 0; i < hits.size(); ++i) {
    const PageNumber begin = i * length, end = std::min(begin + length, guest.pages());
    const auto is_unused = [&] {
      return table.is_zero(begin, end) && guest.memory().is_hole({begin, end});
    };
    if (hits[i] > 0 || (is_scattered && !is_unused())) stretches.push_back({begin, end});
  }
  return stretches;
}

}  // namespace

Task<> spot_check(LocalGuest& guest, double tolerance) {
  const auto find = [&, seed = random_id()] {
    return find_outdated_stretches(guest, tolerance, seed);
  };
  for (const PageRange stretch : co_await sweeping().run(find)) guest.tracker().set_stale(stretch);
}

}  // namespace gangway::guest
