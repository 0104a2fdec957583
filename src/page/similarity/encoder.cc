#include "page/similarity/encoder.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "page/compression.h"
#include "page/similarity/decoder.h"
#include "page/similarity/pointer_filter.h"

namespace gangway::page {
namespace {

// A base in another guest may cost a fetch, so one feature in common is not enough.
constexpr uint32_t kMinSharedFeatures = 2;

// Text gains most from a slower search, and words least. Level 6 for all but words would save 1.5%
// more, but a drain would then take twice its former CPU rather than one and a half times.
int zstd_level(SimilarityEncoder::Level level, Content content) {
  if (level == SimilarityEncoder::Level::kFast || content == Content::kWords) return 3;
  return content == Content::kText ? 6 : 4;
}

}  // namespace

// The pages of one kind of content, which go into one zstd frame after their bases.
struct SimilarityEncoder::Group {
  Content content;
  std::vector<uint32_t> members;  // indexes of pages
  std::vector<PageNumber> own_bases;
  std::vector<BaseCache::Base> shared_bases;

  bool is_filtered() const { return content == Content::kWords; }
};

SimilarityEncoder::SimilarityEncoder(HashedMemory memory, std::optional<Sharing> sharing)
    : memory_(std::move(memory)),
      sharing_(std::move(sharing)),
      index_(std::min<size_t>(memory_.table.size(), INT32_MAX)),
      states_(memory_.table.size()) {}

SimilarityEncoder::Encoded SimilarityEncoder::encode(Bytes pages, Level level) {
  Encoded encoded{.candidates = std::vector<Candidate>(pages.size() / kPageSize)};
  std::map<Content, Group> groups;
  for (size_t i = 0; i < encoded.candidates.size(); ++i) {
    const Content content = content_of(pages.subspan(i * kPageSize, kPageSize));
    groups.try_emplace(content, Group{content}).first->second.members.push_back(i);
  }

  std::string payload;
  std::vector<Digest> own_digests;
  std::vector<Digest> shared_digests;
  for (auto& [content, group] : groups) {
    const Buffer members = sketch_members(group, pages, encoded.candidates);
    choose_own_bases(group, encoded.candidates);
    if (sharing_ && content == Content::kCode) {
      choose_shared_bases(group, pages, encoded.candidates);
    }
    const Buffer input = prepend_bases(group, members);
    const Buffer packed = compress_with_prefix(input.span(), input.size() - members.size(),
                                               zstd_level(level, content));
    payload += as_text(packed.span());
    describe(group, packed.size(), encoded.layout);
    for (const PageNumber base : group.own_bases) own_digests.push_back(memory_.table.digest(base));
    for (const BaseCache::Base& base : group.shared_bases) {
      shared_digests.push_back(base.digest);
      encoded.own_in_cache += base.holder == sharing_->destination;
    }
  }
  own_digests.insert(own_digests.end(), shared_digests.begin(), shared_digests.end());
  encoded.layout.set_bases_check(check_of_bases(own_digests));
  encoded.payload = Buffer::copy_of(as_bytes(payload));
  return encoded;
}

// Returns the group's pages, as zstd will see them.
Buffer SimilarityEncoder::sketch_members(const Group& group, Bytes pages,
                                         std::span<Candidate> candidates) const {
  Buffer members(group.members.size() * kPageSize);
  for (size_t k = 0; k < group.members.size(); ++k) {
    const uint32_t i = group.members[k];
    const MutableBytes copy = page_at(members.span(), k);
    copy_page(pages.subspan(i * kPageSize), copy);
    if (group.is_filtered()) filter_pointers(copy);
    candidates[i].sketch = sketch_of(copy);
    index_.prefetch(candidates[i].sketch);
  }
  return members;
}

void SimilarityEncoder::choose_own_bases(Group& group, std::span<const Candidate> candidates) {
  absl::flat_hash_set<PageNumber> seen;
  for (const uint32_t i : group.members) {
    size_t chosen = 0;
    for (const SketchIndex::Match& match : index_.find(candidates[i].sketch)) {
      if (!use_own_base(match.id)) continue;
      if (seen.insert(match.id).second) group.own_bases.push_back(match.id);
      if (++chosen == kMaxOwnBasesPerPage) break;
    }
  }
}

// Only code is shared. Other pages would push it out of the cache, and seldom have a near twin.
void SimilarityEncoder::choose_shared_bases(Group& group, Bytes pages,
                                            std::span<Candidate> candidates) const {
  absl::flat_hash_set<const uint8_t*> seen;
  for (const uint32_t i : group.members) {
    auto base = sharing_->cache->find(candidates[i].sketch, sharing_->destination->scope,
                                      kMinSharedFeatures);
    if (!base) {
      candidates[i].copy = Buffer::copy_of(pages.subspan(i * kPageSize, kPageSize));
    } else if (seen.insert(base->page.data()).second) {
      group.shared_bases.push_back(std::move(*base));
    }
  }
}

bool SimilarityEncoder::use_own_base(PageNumber page) {
  State state = State::kBase;
  return page < states_.size() && (states_[page].compare_exchange_strong(state, State::kUsedBase) ||
                                   state == State::kUsedBase);
}

// It drops from the group those own bases that the guest has written to since they were sent.
Buffer SimilarityEncoder::prepend_bases(Group& group, const Buffer& members) const {
  const size_t other_bytes = group.shared_bases.size() * kPageSize + members.size();
  const Buffer input(group.own_bases.size() * kPageSize + other_bytes);
  memory_.read(group.own_bases, input.span().first(input.size() - other_bytes));
  size_t kept = 0;
  for (size_t k = 0; k < group.own_bases.size(); ++k) {
    const Bytes base = page_at(input.span(), k);
    if (tag_of(base.data()) != memory_.table.tag(group.own_bases[k])) continue;
    if (kept != k) copy_page(base, page_at(input.span(), kept));
    group.own_bases[kept++] = group.own_bases[k];
  }
  group.own_bases.resize(kept);
  for (const BaseCache::Base& base : group.shared_bases) {
    copy_page(base.page.span(), page_at(input.span(), kept++));
  }
  if (group.is_filtered()) filter_pointers(input.span().first(kept * kPageSize));
  std::ranges::copy(members.span(), input.data() + kept * kPageSize);
  return input.slice(0, kept * kPageSize + members.size());
}

void SimilarityEncoder::describe(const Group& group, size_t packed_bytes,
                                 proto::SimilarPages& layout) const {
  proto::SimilarPages::Group& about = *layout.add_groups();
  about.set_filtered(group.is_filtered());
  about.set_own_bases(group.own_bases.size());
  about.set_shared_bases(group.shared_bases.size());
  about.set_packed_bytes(packed_bytes);
  std::vector<uint8_t> bitmap(group.members.back() / 8 + 1);
  for (const uint32_t i : group.members) bitmap[i / 8] |= 1 << i % 8;
  about.set_pages(bitmap.data(), bitmap.size());
  layout.mutable_own_bases()->Add(group.own_bases.begin(), group.own_bases.end());
  for (const BaseCache::Base& base : group.shared_bases) {
    const auto& holders = layout.holders();
    const auto holder = std::ranges::find(holders, base.holder->host) - holders.begin();
    if (holder == holders.size()) layout.add_holders(base.holder->host);
    layout.add_shared_holders(holder);
    layout.add_shared_bases(sharing_->fingerprinter(base.digest));
    layout.add_shared_proofs(sharing_->prover(base.digest));
  }
}

SimilarityEncoder::Candidate SimilarityEncoder::candidate(Bytes page) {
  if (content_of(page) != Content::kWords) return {sketch_of(page)};
  std::array<uint8_t, kPageSize> copy{};
  copy_page(page, copy);
  filter_pointers(copy);
  return {sketch_of(copy)};
}

void SimilarityEncoder::add_base(PageNumber page, Candidate candidate) {
  states_[page] = State::kBase;
  if (page < INT32_MAX) index_.add(candidate.sketch, page);
  if (candidate.copy.empty()) return;
  sharing_->cache->add(candidate.sketch, {std::move(candidate.copy), memory_.table.digest(page),
                                          sharing_->destination});
}

bool SimilarityEncoder::remove_base(PageNumber page) {
  return states_[page].exchange(State::kNoBase) == State::kUsedBase;
}

void SimilarityEncoder::erase_shared_bases() {
  if (sharing_) sharing_->cache->erase(sharing_->destination->scope);
}

}  // namespace gangway::page
