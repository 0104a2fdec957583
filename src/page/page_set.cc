#include "page/page_set.h"

#include <bit>

#include "base/error.h"

namespace gangway::page {
namespace {

uint64_t lowest_bits(size_t count) {
  return count >= 64 ? ~uint64_t{0} : (uint64_t{1} << count) - 1;
}

}  // namespace

size_t PageSet::count() const {
  size_t sum = 0;
  for (const Leaf& leaf : leaves_) sum += leaf.count;
  return sum;
}

size_t PageSet::find_from(size_t begin, size_t end) const {
  end = std::min(end, size_);
  while (begin < end) {
    const Leaf& leaf = leaves_[begin / kInLeaf];
    if (leaf.count == 0) {
      begin += kInLeaf - begin % kInLeaf;
      continue;
    }
    if (leaf.words.empty()) break;
    if (const uint64_t rest = leaf.words[begin % kInLeaf / kInWord] >> begin % kInWord) {
      begin += std::countr_zero(rest);
      break;
    }
    begin += kInWord - begin % kInWord;
  }
  return begin < end ? begin : npos;
}

// Returns how many bits that has changed.
size_t PageSet::set_bits(size_t leaf, size_t word, uint64_t bits, bool value) {
  auto& [count, words] = leaves_[leaf];
  if (words.empty()) {
    words.assign((size_of(leaf) + kInWord - 1) / kInWord, count == 0 ? 0 : ~uint64_t{0});
    words.back() &= lowest_bits((size_of(leaf) - 1) % kInWord + 1);
  }
  const uint64_t flipped = bits & (value ? ~words[word] : words[word]);
  if (flipped == 0) return 0;
  const size_t changed = std::popcount(flipped);
  words[word] ^= flipped;
  count = value ? count + changed : count - changed;
  return changed;
}

bool PageSet::test_set(size_t page, bool value) {
  GANGWAY_CHECK(page < size_);
  if ((*this)[page] == value) return value;
  set_bits(page / kInLeaf, page % kInLeaf / kInWord, uint64_t{1} << page % kInWord, value);
  return !value;
}

size_t PageSet::set(size_t begin, size_t count, bool value) {
  GANGWAY_CHECK(begin + count <= size_);
  size_t changed = 0;
  for (const size_t end = begin + count; begin < end;) {
    const size_t leaf = begin / kInLeaf;
    if (begin % kInLeaf == 0 && begin + size_of(leaf) <= end) {
      changed += value ? size_of(leaf) - leaves_[leaf].count : leaves_[leaf].count;
      leaves_[leaf] = {.count = value ? size_of(leaf) : 0};
      begin += kInLeaf;
      continue;
    }
    const size_t some = std::min(end - begin, kInWord - begin % kInWord);
    if (!is_uniform(leaf, value)) {
      changed +=
          set_bits(leaf, begin % kInLeaf / kInWord, lowest_bits(some) << begin % kInWord, value);
    }
    begin += some;
  }
  return changed;
}

PageSet& PageSet::set_members_of(const PageSet& other, bool value) {
  GANGWAY_CHECK(other.size_ == size_);
  for (size_t leaf = 0; leaf < leaves_.size(); ++leaf) {
    if (other.is_uniform(leaf, false) || is_uniform(leaf, value)) continue;
    if (other.is_uniform(leaf, true)) {
      set(leaf * kInLeaf, size_of(leaf), value);
      continue;
    }
    const std::vector<uint64_t>& words = other.leaves_[leaf].words;
    for (size_t word = 0; word < words.size(); ++word) {
      if (words[word] != 0) set_bits(leaf, word, words[word], value);
    }
  }
  return *this;
}

PageSet PageSet::operator~() const {
  PageSet all(size_);
  all.set();
  return std::move(all) - *this;
}

std::vector<PageNumber> members_of(const PageSet& set) {
  std::vector<PageNumber> pages;
  for (size_t at = set.find_first(); at != PageSet::npos; at = set.find_next(at)) {
    pages.push_back(at);
  }
  return pages;
}

}  // namespace gangway::page
