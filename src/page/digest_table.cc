#include "page/digest_table.h"

#include <algorithm>
#include <bit>

namespace gangway::page {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

Digest hash_of(std::span<const Digest> digests) {
  return sha256({reinterpret_cast<const uint8_t*>(digests.data()), digests.size_bytes()});
}

// Threads share a limb's flags, and a store would take their cache line from the others.
void raise(std::atomic<bool>& flag) {
  if (!flag) flag = true;
}

bool take(std::atomic<bool>& flag) { return flag && flag.exchange(false); }

}  // namespace

DigestTable::DigestTable(size_t pages)
    : digests_(pages),
      tags_(pages),
      branches_((pages + kPagesInBranch - 1) / kPagesInBranch),
      branch_digests_(branches_.size()),
      limbs_((pages + kPagesInLimb - 1) / kPagesInLimb) {}

Tag DigestTable::tag(PageNumber page) const {
  if (!is_nonzero(page)) return {};
  return {tags_[page][0].load(kRelaxed), tags_[page][1].load(kRelaxed)};
}

PageNumber DigestTable::next_nonzero(PageNumber begin, PageNumber end) const {
  size_t page = begin;
  while (page < end) {
    if (!limbs_[page / kPagesInLimb].is_nonzero) {
      page += kPagesInLimb - page % kPagesInLimb;
    } else if (const uint64_t rest =
                   branches_[page / kPagesInBranch].nonzero >> page % kPagesInBranch) {
      page += std::countr_zero(rest);
      break;
    } else {
      page += kPagesInBranch - page % kPagesInBranch;
    }
  }
  return std::min<size_t>(page, end);
}

// Each mark is made after what it tells of, and is taken before that is read.
void DigestTable::set(PageNumber page, const Hashes& hashes) {
  Branch& branch = branches_[page / kPagesInBranch];
  Limb& limb = limbs_[page / kPagesInLimb];
  const uint64_t bit = uint64_t{1} << page % kPagesInBranch;
  digests_[page] = hashes.digest;
  tags_[page][0].store(hashes.tag.low, kRelaxed);
  tags_[page][1].store(hashes.tag.high, kRelaxed);
  if (hashes.tag == Tag{} && hashes.digest.is_zero()) {
    branch.nonzero &= ~bit;
  } else {
    branch.nonzero |= bit;
    raise(limb.is_nonzero);
  }
  branch.is_outdated.store(true, std::memory_order_release);
  branch.changed |= bit;
  raise(limb.is_outdated);
  raise(limb.has_changed);
}

std::pair<size_t, size_t> DigestTable::branches_of(size_t limb) const {
  return {limb * kBranchesInLimb, std::min((limb + 1) * kBranchesInLimb, branches_.size())};
}

void DigestTable::take_changed(PageSet& pages) {
  for (size_t limb = 0; limb < limbs_.size(); ++limb) {
    if (!take(limbs_[limb].has_changed)) continue;
    for (auto [branch, end] = branches_of(limb); branch < end; ++branch) {
      if (branches_[branch].changed == 0) continue;
      for (uint64_t bits = branches_[branch].changed.exchange(0); bits != 0; bits &= bits - 1) {
        pages.set(branch * kPagesInBranch + std::countr_zero(bits));
      }
    }
  }
}

Digest DigestTable::check(std::span<const PageNumber> pages) const {
  std::vector<Digest> chosen;
  chosen.reserve(pages.size());
  for (const PageNumber page : pages) chosen.push_back(digest(page));
  return hash_of(chosen);
}

Digest DigestTable::hash_branch(size_t branch) const {
  const size_t first = branch * kPagesInBranch;
  return hash_of(digests_.span().subspan(first, std::min(kPagesInBranch, size() - first)));
}

// A branch whose pages are set while it is hashed is marked again afterwards.
Task<> DigestTable::prepare_root(Priority priority) {
  std::vector<size_t> outdated;
  for (size_t limb = 0; limb < limbs_.size(); ++limb) {
    if (limbs_[limb].is_outdated) outdated.push_back(limb);
  }
  const auto refresh = [&](size_t i, size_t) {
    Limb& limb = limbs_[outdated[i]];
    limb.is_outdated = false;
    const auto [first, end] = branches_of(outdated[i]);
    for (size_t branch = first; branch < end; ++branch) {
      if (!take(branches_[branch].is_outdated)) continue;
      branch_digests_[branch] = branches_[branch].nonzero == 0 ? kZero : hash_branch(branch);
    }
    const auto digests = branch_digests_.span().subspan(first, end - first);
    limb.digest = std::ranges::all_of(digests, &Digest::is_zero) ? kZero : hash_of(digests);
  };
  co_await compute().for_slices(outdated.size(), 1, refresh, priority);
}

Task<Digest> DigestTable::root(Bytes device_state, Priority priority) {
  const Digest digest = co_await compute().run([&] { return sha256(device_state); }, priority);
  co_return co_await root_with_digest(digest, priority);
}

// The top has the size, the device state, and each limb that is not zero with its number.
Task<Digest> DigestTable::root_with_digest(Digest of_device_state, Priority priority) {
  co_await prepare_root(priority);
  const auto hash_top = [&] {
    std::string top;
    const auto add = [&](uint64_t number, const Digest& digest) {
      top += as_text(bytes_of(number));
      top += as_text(digest.bytes);
    };
    add(size(), of_device_state);
    for (size_t limb = 0; limb < limbs_.size(); ++limb) {
      if (!limbs_[limb].digest.is_zero()) add(limb, limbs_[limb].digest);
    }
    return sha256(as_bytes(top));
  };
  co_return co_await compute().run(hash_top, priority);
}

// One hash over those of all branches, zero or not. The branches' digests must be current.
Digest DigestTable::flat_top() const {
  const Digest of_zeros = hash_of(std::array<Digest, kPagesInBranch>{});
  std::vector<Digest> all(branch_digests_.span().begin(), branch_digests_.span().end());
  std::ranges::replace(all, kZero, of_zeros);
  if (!all.empty()) all.back() = hash_branch(all.size() - 1);  // it may be short
  return hash_of(all);
}

Task<bool> DigestTable::has_stored_root(std::string stored, Digest of_device_state) {
  const Digest found = co_await root_with_digest(of_device_state, Priority::kNormal);
  if (as_text(found.bytes) == stored) co_return true;
  const Digest flat = co_await compute().run([&] { return flat_top(); });
  co_return as_text(hash_of(std::array{flat, of_device_state}).bytes) == stored;
}

}  // namespace gangway::page
