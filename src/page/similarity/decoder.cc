#include "page/similarity/decoder.h"

#include <algorithm>

#include "base/error.h"
#include "page/compression.h"
#include "page/similarity/pointer_filter.h"

namespace gangway::page {
namespace {

std::vector<size_t> members_of(const proto::SimilarPages::Group& group) {
  std::vector<size_t> members;
  for (size_t i = 0; i < group.pages().size() * 8; ++i) {
    if ((group.pages()[i / 8] >> i % 8 & 1) != 0) members.push_back(i);
  }
  return members;
}

// Removes the first bytes of `from`, and returns them.
Bytes take(Bytes& from, size_t size) { return std::exchange(from, from.subspan(size)).first(size); }

}  // namespace

void validate(const proto::SimilarPages& layout, size_t pages, size_t payload_bytes,
              size_t pages_in_guest) {
  const auto require = [](bool condition, std::string_view what) {
    if (!condition) throw Error(Error::kInvalid, "similar pages came with wrong {}", what);
  };
  std::vector<bool> seen(pages);
  int64_t own = 0;
  int64_t shared = 0;
  uint64_t bytes = 0;
  for (const auto& group : layout.groups()) {
    require(group.pages().size() <= (pages + 7) / 8, "groups");
    const std::vector<size_t> members = members_of(group);
    require(!members.empty(), "groups");
    for (const size_t i : members) {
      require(i < pages && !seen[i], "groups");
      seen[i] = true;
    }
    require(group.own_bases() <= members.size() * kMaxOwnBasesPerPage &&
                group.shared_bases() <= members.size() * kMaxSharedBasesPerPage,
            "numbers of bases");
    own += group.own_bases();
    shared += group.shared_bases();
    bytes += group.packed_bytes();
  }
  require(std::ranges::count(seen, false) == 0, "groups");
  require(bytes == payload_bytes, "sizes");
  require(own == layout.own_bases_size() && shared == layout.shared_bases_size() &&
              shared == layout.shared_holders_size() && layout.holders_size() <= shared,
          "numbers of bases");
  for (const uint32_t page : layout.own_bases()) require(page < pages_in_guest, "bases");
  for (const int64_t holder : layout.shared_holders()) {
    require(holder < layout.holders_size(), "holders");
  }
}

std::string check_of_bases(std::span<const Digest> digests) {
  constexpr size_t kCheckBytes = 12;
  if (digests.empty()) return "";
  // A source is told Table::check() of a page for its fingerprint alone. With that page as a base
  // it could read it byte by byte, so this check must be one that needs the digests.
  std::string text = "bases";
  for (const Digest& digest : digests) text += as_text(digest.bytes);
  const Digest all = sha256(as_bytes(text));
  return std::string(as_text(all.bytes).substr(0, kCheckBytes));
}

Buffer decode_similar(const proto::SimilarPages& layout, size_t pages, Bytes payload, Bytes bases) {
  GANGWAY_CHECK(bases.size() == (layout.own_bases_size() + layout.shared_bases_size()) * kPageSize);
  Bytes own_bases = take(bases, layout.own_bases_size() * kPageSize);
  Buffer result(pages * kPageSize);
  for (const auto& group : layout.groups()) {
    const std::vector<size_t> members = members_of(group);
    const Bytes own = take(own_bases, group.own_bases() * kPageSize);
    const Bytes shared = take(bases, group.shared_bases() * kPageSize);
    const size_t base_bytes = own.size() + shared.size();
    const Buffer all(base_bytes + members.size() * kPageSize);
    std::ranges::copy(shared, std::ranges::copy(own, all.data()).out);
    if (group.filtered()) filter_pointers(all.span().first(base_bytes));
    decompress_with_prefix(take(payload, group.packed_bytes()), all.span(), base_bytes);

    const MutableBytes decoded = all.span().subspan(base_bytes);
    if (group.filtered()) unfilter_pointers(decoded);
    for (size_t k = 0; k < members.size(); ++k) {
      copy_page(page_at(decoded, k), page_at(result.span(), members[k]));
    }
  }
  return result;
}

}  // namespace gangway::page
