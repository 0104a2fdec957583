#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/units.h"

namespace gangway::page {

// A set of one guest's pages. It has bits only for the stretches of 128 MiB that are partly in it,
// so the set of a large guest that has used little is as quick as that of a small one.
//
// Threads may read it at once, while nobody changes it. Sets that are combined have one size.
class PageSet {
 public:
  static constexpr size_t npos = SIZE_MAX;

  explicit PageSet(size_t size = 0) : size_(size), leaves_((size + kInLeaf - 1) / kInLeaf) {}

  size_t size() const { return size_; }
  size_t count() const;
  bool all() const { return count() == size_; }
  bool none() const { return count() == 0; }
  bool operator[](size_t page) const {
    const Leaf& leaf = leaves_[page / kInLeaf];
    if (leaf.words.empty()) return leaf.count != 0;
    return (leaf.words[page % kInLeaf / kInWord] >> page % kInWord & 1) != 0;
  }

  struct Reference {
    PageSet& set;
    size_t page;

    operator bool() const { return std::as_const(set)[page]; }
    Reference& operator=(bool value) {
      set.set(page, value);
      return *this;
    }
  };
  Reference operator[](size_t page) { return {*this, page}; }

  // Each returns npos if there is no such member.
  size_t find_from(size_t begin, size_t end = npos) const;
  size_t find_first() const { return find_from(0); }
  size_t find_next(size_t page) const { return find_from(page + 1); }

  bool test_set(size_t page, bool value = true);  // returns whether it was a member
  void set(size_t page, bool value = true) { test_set(page, value); }
  void reset(size_t page) { test_set(page, false); }
  size_t set(size_t begin, size_t count, bool value);  // returns how many pages that has changed
  void set() { set(0, size_, true); }
  void reset() { set(0, size_, false); }

  PageSet& operator|=(const PageSet& other) { return set_members_of(other, true); }
  PageSet& operator-=(const PageSet& other) { return set_members_of(other, false); }
  PageSet operator~() const;
  friend PageSet operator|(PageSet a, const PageSet& b) { return std::move(a |= b); }
  friend PageSet operator-(PageSet a, const PageSet& b) { return std::move(a -= b); }

 private:
  static constexpr size_t kInWord = 64;
  static constexpr size_t kInLeaf = 512 * kInWord;

  struct Leaf {
    size_t count = 0;
    std::vector<uint64_t> words;  // may be empty if it has all its pages, or none
  };

  size_t size_of(size_t leaf) const { return std::min(kInLeaf, size_ - leaf * kInLeaf); }
  bool is_uniform(size_t leaf, bool value) const {
    return leaves_[leaf].count == (value ? size_of(leaf) : 0);
  }
  size_t set_bits(size_t leaf, size_t word, uint64_t bits, bool value);
  PageSet& set_members_of(const PageSet& other, bool value);

  size_t size_;
  std::vector<Leaf> leaves_;
};

std::vector<PageNumber> members_of(const PageSet& set);

}  // namespace gangway::page
