#include "page/digest_table.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

namespace gangway::page {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

Digest hash_of(std::span<const Digest> digests) {
  return sha256({reinterpret_cast<const uint8_t*>(digests.data()), digests.size_bytes()});
}

Digest root_of(const std::vector<Digest>& branches, const Digest& of_device_state) {
  return hash_of(std::array{hash_of(branches), of_device_state});
}

std::shared_ptr<void> zeros(size_t bytes, DigestTable::Density density) {
  if (density == DigestTable::Density::kFull || bytes == 0)
    return std::shared_ptr<uint8_t[]>(std::make_unique<uint8_t[]>(bytes));
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw Error(Error::kNoRoom, "there is no memory for a guest's hashes");
  madvise(memory, bytes, MADV_NOHUGEPAGE);
  return {memory, [bytes](void* mapped) { munmap(mapped, bytes); }};
}

}  // namespace

std::vector<PageNumber> members_of(const PageSet& set) {
  std::vector<PageNumber> pages;
  for (size_t at = set.find_first(); at != PageSet::npos; at = set.find_next(at)) {
    pages.push_back(at);
  }
  return pages;
}

DigestTable::DigestTable(size_t pages, Density density)
    : memory_(zeros(pages * (sizeof(Digest) + sizeof(SharedTag)), density)),
      digests_(static_cast<Digest*>(memory_.get()), pages),
      tags_(reinterpret_cast<SharedTag*>(digests_.data() + pages), pages),
      branches_((pages + kPagesInBranch - 1) / kPagesInBranch),
      branch_current_(branches_.size()),
      changed_(branches_.size()) {}

Tag DigestTable::tag(PageNumber page) const {
  return {tags_[page][0].load(kRelaxed), tags_[page][1].load(kRelaxed)};
}

bool DigestTable::is_zero(PageNumber begin, PageNumber end) const {
  while (begin < end && tag(begin) == Tag{}) ++begin;
  return begin == end;
}

void DigestTable::set(PageNumber page, const Hashes& hashes) {
  digests_[page] = hashes.digest;
  tags_[page][0].store(hashes.tag.low, kRelaxed);
  tags_[page][1].store(hashes.tag.high, kRelaxed);
  branch_current_[page / kPagesInBranch].store(false, std::memory_order_release);
  changed_[page / kPagesInBranch] |= uint64_t{1} << page % kPagesInBranch;
}

void DigestTable::take_changed(PageSet& pages) {
  static_assert(kPagesInBranch == 64);
  for (size_t branch = 0; branch < changed_.size(); ++branch) {
    if (changed_[branch].load(kRelaxed) == 0) continue;
    for (uint64_t bits = changed_[branch].exchange(0); bits != 0; bits &= bits - 1) {
      pages.set(branch * kPagesInBranch + std::countr_zero(bits));
    }
  }
}

Digest DigestTable::check(std::span<const PageNumber> pages) const {
  std::vector<Digest> chosen;
  chosen.reserve(pages.size());
  for (const PageNumber page : pages) chosen.push_back(digests_[page]);
  return hash_of(chosen);
}

// A branch whose pages are set while it is hashed is marked again afterwards.
Task<> DigestTable::prepare_root(Priority priority) {
  constexpr size_t kBranchesInJob = 256;
  std::vector<size_t> outdated;
  for (size_t branch = 0; branch < branches_.size(); ++branch) {
    if (!branch_current_[branch].load(kRelaxed)) outdated.push_back(branch);
  }
  const auto refresh = [&](size_t begin, size_t end) {
    for (const size_t branch : std::span(outdated).subspan(begin, end - begin)) {
      branch_current_[branch].exchange(true);
      const size_t first = branch * kPagesInBranch;
      branches_[branch] =
          hash_of(std::span(digests_).subspan(first, std::min(kPagesInBranch, size() - first)));
    }
  };
  co_await compute().for_slices(outdated.size(), kBranchesInJob, refresh, priority);
}

Task<Digest> DigestTable::root(Bytes device_state, Priority priority) {
  co_await prepare_root(priority);
  co_return co_await compute().run([&] { return root_of(branches_, sha256(device_state)); },
                                   priority);
}

Task<Digest> DigestTable::root_with_digest(Digest of_device_state, Priority priority) {
  co_await prepare_root(priority);
  co_return co_await compute().run([&] { return root_of(branches_, of_device_state); }, priority);
}

}  // namespace gangway::page
