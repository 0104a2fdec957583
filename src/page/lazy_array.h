#pragma once

#include <memory>
#include <span>
#include <type_traits>

namespace gangway::page {

// Returns zeros that take memory only where they are written. Throws Error.
std::shared_ptr<void> lazy_zeros(size_t bytes);

// An array with an entry for each page of a guest, which costs nothing for the pages that the guest
// does not use. Each entry starts with all its bytes zero.
template <typename Entry>
class LazyArray {
  static_assert(std::is_trivially_destructible_v<Entry>);

 public:
  explicit LazyArray(size_t size) : memory_(lazy_zeros(size * sizeof(Entry))), size_(size) {}
  LazyArray(LazyArray&&) noexcept = default;
  LazyArray& operator=(LazyArray&&) noexcept = default;

  size_t size() const { return size_; }
  Entry& operator[](size_t i) { return static_cast<Entry*>(memory_.get())[i]; }
  const Entry& operator[](size_t i) const { return span()[i]; }
  std::span<const Entry> span() const { return {static_cast<const Entry*>(memory_.get()), size_}; }

 private:
  std::shared_ptr<void> memory_;
  size_t size_;
};

}  // namespace gangway::page
