#include "guest/background_hasher.h"

#include <algorithm>

namespace gangway::guest {
namespace {

constexpr Duration kMinDelay = 2s;  // between turns
constexpr Duration kMaxDelay = 20s;
// Pages that have been hashed are read again in a circle. This takes 0.05% of one core.
constexpr double kPagesReadPerSecond = 512;
constexpr size_t kPagesInStep = 2048;  // for which a move may have to wait
constexpr size_t kPagesInBatch = 64;
constexpr size_t kPagesInSample = 512;

enum class Found : uint8_t { kNotRead, kSame, kChanged };

// A tag is several times cheaper than a digest, so only a page whose tag differs is hashed.
void hash_batch(LocalGuest& guest, std::span<const PageNumber> pages, std::span<Found> found) {
  const Buffer copies(pages.size() * kPageSize);
  const std::vector<Residence> residence = read_resident(guest.memory(), pages, copies.span());
  std::vector<PageNumber> changed;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (residence[i] == Residence::kElsewhere) continue;
    const MutableBytes copy = page::page_at(copies.span(), i);
    found[i] =
        page::tag_of(copy.data()) == guest.table().tag(pages[i]) ? Found::kSame : Found::kChanged;
    if (found[i] == Found::kSame) continue;
    if (changed.size() != i) page::copy_page(copy, page::page_at(copies.span(), changed.size()));
    changed.push_back(pages[i]);
  }
  const auto hashes = page::hash_pages(copies.span().first(changed.size() * kPageSize));
  for (size_t i = 0; i < changed.size(); ++i) guest.table().set(changed[i], hashes[i]);
}

class BackgroundHasher {
 public:
  explicit BackgroundHasher(LocalGuest& guest) : guest_(guest), tracker_(guest.tracker()) {
    const size_t count = std::min(kPagesInSample, guest.pages());
    const size_t stride = guest.pages() / count;
    for (size_t i = 0; i < count; ++i)
      sample_.push_back(i * stride + page::hash_text("", i) % stride);
  }

  // Hashes the stale pages that are cold, and reads `count` more pages of the circle.
  Task<> take_turn(size_t count) {
    Semaphore::Permit lock = co_await guest_.lock();
    if (guest_.retired()) co_return;
    co_await measure_dirty_rate();
    const size_t pages = guest_.pages();
    const size_t first = std::exchange(next_, (next_ + count) % pages);
    for (PageNumber page = 0; page < pages && !guest_.retired();) {
      std::vector<PageNumber> due;
      for (; page < pages && due.size() < kPagesInStep; ++page) {
        const bool in_turn = (page + (page < first ? pages : 0)) - first < count;
        if (in_turn) tracker_.age_write_count(page);
        if (in_turn || (guest_.is_stale(page) && !tracker_.is_hot(page))) due.push_back(page);
      }
      co_await hash(due);
      lock.reset();
      lock = co_await guest_.lock();
    }
  }

 private:
  Task<> hash(std::span<const PageNumber> pages) {
    std::vector<Found> found(pages.size());
    co_await background().for_slices(pages.size(), kPagesInBatch, [&](size_t begin, size_t end) {
      hash_batch(guest_, pages.subspan(begin, end - begin), std::span(found).subspan(begin));
    });
    for (size_t i = 0; i < pages.size(); ++i) {
      if (found[i] == Found::kNotRead) continue;
      const bool was_known = !guest_.is_stale(pages[i]) || tracker_.is_hot(pages[i]);
      if (found[i] == Found::kChanged && was_known) tracker_.count_write(pages[i]);
      tracker_.set_stale(pages[i], tracker_.is_hot(pages[i]));
    }
  }

  // The circle is too slow for that: a page that it finds changed may have been written many times.
  Task<> measure_dirty_rate() {
    std::vector<page::Tag> tags(sample_.size());
    co_await background().run([&] {
      const Buffer copies(sample_.size() * kPageSize);
      read_resident(guest_.memory(), sample_, copies.span());
      for (size_t i = 0; i < tags.size(); ++i)
        tags[i] = page::tag_of(page::page_at(copies.span(), i).data());
    });
    size_t changed = 0;
    for (size_t i = 0; i < sampled_tags_.size(); ++i) changed += tags[i] != sampled_tags_[i];
    if (!sampled_tags_.empty()) {
      const Duration interval = std::max(now() - sampled_at_, kMinDelay);
      tracker_.dirty_bytes_per_second =
          1.0 * guest_.bytes() * changed / tags.size() / to_seconds(interval);
    }
    sampled_tags_ = std::move(tags);
    sampled_at_ = now();
  }

  LocalGuest& guest_;
  PageTracker& tracker_;
  size_t next_ = 0;  // in the circle
  std::vector<PageNumber> sample_;
  std::vector<page::Tag> sampled_tags_;
  Time sampled_at_;
};

}  // namespace

Task<> hash_in_background(std::shared_ptr<LocalGuest> guest) {
  BackgroundHasher hasher(*guest);
  for (Duration delay = kMinDelay; !guest->retired();
       delay = std::min(delay + delay / 4, kMaxDelay)) {
    const auto count = static_cast<size_t>(kPagesReadPerSecond * to_seconds(delay));
    // The agent deals with a guest that has died.
    if (co_await try_await(hasher.take_turn(count)) && !guest->vmm().is_alive()) break;
    co_await guest->wait_until_retired(now() + delay);
  }
}

}  // namespace gangway::guest
