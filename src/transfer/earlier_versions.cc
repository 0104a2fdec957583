#include "transfer/earlier_versions.h"

#include <algorithm>

namespace gangway::transfer {

bool EarlierVersions::add(const IndexList& absent, IndexList& to_read) {
  const auto& layout = destination_.staged_layout;
  const page::DigestTable& table = destination_.sink.table();
  if (!layout || offer_.priority == Priority::kUrgent || !destination_.session->gang().compress()) {
    return false;
  }
  const size_t count = offer_.pages.size();
  const size_t listed = to_read.size();
  both_ = offer_.fingerprints;
  both_.resize(2 * count);
  for (const uint32_t i : absent) {
    const page::Fingerprint earlier = both_[count + i] = (*layout)[offer_.pages[i]];
    if (earlier != 0 && table.digest(offer_.pages[i]).is_zero()) to_read.push_back(count + i);
  }
  std::ranges::sort(to_read, {}, [&](uint32_t index) { return index % count; });
  return to_read.size() > listed;
}

// They need no proof, since they were read under this offer's dedup domain, and are its guest's.
Task<> EarlierVersions::write_those_in(const dedup::VerifiedPages& pages) const {
  IndexList found;
  std::vector<PageNumber> numbers;
  for (uint32_t k = 0; k < pages.size(); ++k) {
    if (!is_one(pages.which[k])) continue;
    found.push_back(k);
    numbers.push_back(offer_.pages[pages.which[k] - offer_.pages.size()]);
  }
  if (found.empty()) co_return;
  co_await compute().run([&] {
    const Buffer bytes(found.size() * kPageSize);
    for (size_t n = 0; n < found.size(); ++n)
      page::copy_page(pages[found[n]], page::page_at(bytes.span(), n));
    destination_.sink.write(numbers, bytes.span(), select(pages.hashes, found));
  });
}

}  // namespace gangway::transfer
