#include "guest/tracking/background_hasher.h"

#include <algorithm>

namespace gangway::guest {
namespace {

constexpr Duration kMinDelay = 2s;  // between turns
constexpr Duration kMaxDelay = 20s;
// Pages that have been hashed are read again in a circle. This takes 0.05% of one core.
constexpr double kPagesReadPerSecond = 512;
constexpr size_t kPagesInStep = 2048;  // for which a move may have to wait
constexpr size_t kMaxPagesInSample = 512;
constexpr size_t kPagesForEachSample = 256;
constexpr size_t kMinChangedWhenBusy = 8;  // of the sample
constexpr size_t kMinFilled = 16;          // of the sample: 3%. A survey tolerates a little more
constexpr Duration kSecondLook = 1s;

enum class Found : uint8_t { kNotRead, kSame, kChanged };

// A tag is several times cheaper than a digest, so a page that has been hashed before is hashed
// again only if its tag differs.
void hash_batch(LocalGuest& guest, std::span<const PageNumber> pages, std::span<Found> found) {
  ReadBuffer copies;
  const std::vector<Residence> residence = read_resident(guest.memory(), pages, copies);
  std::vector<size_t> due;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (residence[i] == Residence::kElsewhere) continue;
    found[i] = Found::kSame;
    const MutableBytes copy = page::page_at(copies, i);
    const page::Tag known = guest.table().tag(pages[i]);
    if (known != page::Tag{} && known == page::tag_of(copy.data())) continue;
    if (due.size() != i) page::copy_page(copy, page::page_at(copies, due.size()));
    due.push_back(i);
  }
  const auto hashes = page::hash_pages(Bytes(copies).first(due.size() * kPageSize));
  for (size_t k = 0; k < due.size(); ++k) {
    if (hashes[k].tag == guest.table().tag(pages[due[k]])) continue;
    found[due[k]] = Found::kChanged;
    guest.table().set(pages[due[k]], hashes[k]);
  }
}

Task<> hash(LocalGuest& guest, std::span<const PageNumber> pages, Pool& pool) {
  PageTracker& tracker = guest.tracker();
  std::vector<Found> found(pages.size());
  // Nobody waits for the circle, and each further thread would wake the loop once more.
  const auto is_due = [&](PageNumber page) {
    return guest.is_stale(page) && !tracker.is_hot(page);
  };
  const size_t slice = std::ranges::any_of(pages, is_due) ? kPagesInRead : kPagesInStep;
  co_await pool.for_slices(pages.size(), slice, [&](size_t begin, size_t end) {
    for (size_t at = begin; at < end; at += kPagesInRead) {
      hash_batch(guest, pages.subspan(at, std::min(kPagesInRead, end - at)),
                 std::span(found).subspan(at));
    }
  });
  for (size_t i = 0; i < pages.size(); ++i) {
    if (found[i] == Found::kNotRead) continue;
    const bool was_known = !guest.is_stale(pages[i]) || tracker.is_hot(pages[i]);
    if (found[i] == Found::kChanged && was_known) tracker.count_write(pages[i]);
    tracker.set_stale(pages[i], tracker.is_hot(pages[i]));
  }
}

class BackgroundHasher {
 public:
  explicit BackgroundHasher(LocalGuest& guest) : guest_(guest), tracker_(guest.tracker()) {
    const size_t count = std::min(kMaxPagesInSample, guest.pages() / kPagesForEachSample + 1);
    const size_t stride = guest.pages() / count;
    for (size_t i = 0; i < count; ++i)
      sample_.push_back(i * stride + page::hash_text("", i) % stride);
  }

  // Hashes the stale pages that are cold, and reads `count` more pages of the circle.
  Task<> take_turn(size_t count) {
    Semaphore::Permit lock = co_await guest_.lock();
    if (guest_.retired()) co_return;
    const size_t pages = guest_.pages();
    const size_t first = std::exchange(next_, (next_ + count) % pages);
    for (PageNumber page = 0; page < pages && !guest_.retired();) {
      std::vector<PageNumber> due;
      for (; page < pages && due.size() < kPagesInStep; ++page) {
        const bool in_turn = (page + (page < first ? pages : 0)) - first < count;
        if (in_turn) tracker_.age_write_count(page);
        if (in_turn || (guest_.is_stale(page) && !tracker_.is_hot(page))) due.push_back(page);
      }
      co_await hash(guest_, due, background());
      lock.reset();
      lock = co_await guest_.lock();
    }
  }

  // Reads a fixed sample of pages again. A page that has changed since the last turn may have been
  // written many times, so a busy guest's changed pages get a second look soon after. One that
  // was zero counts only if it changes again, since a guest fills its memory only once.
  Task<> measure_dirty_rate() {
    const std::vector<page::Tag> tags = co_await tags_of(sample_);
    const Duration interval = now() - std::exchange(sampled_at_, now());
    const std::vector<page::Tag> earlier = std::exchange(sampled_tags_, tags);
    if (earlier.empty()) co_return;
    std::vector<PageNumber> changed;
    std::vector<page::Tag> changed_to;
    size_t rewritten = 0;
    for (size_t i = 0; i < tags.size(); ++i) {
      if (tags[i] == earlier[i]) continue;
      rewritten += earlier[i] != page::Tag{};
      changed.push_back(sample_[i]);
      changed_to.push_back(tags[i]);
    }
    double rate = rewritten / to_seconds(interval);
    if (changed.size() >= kMinChangedWhenBusy &&
        !co_await guest_.wait_until_retired(now() + kSecondLook)) {
      const std::vector<page::Tag> later = co_await tags_of(changed);
      size_t again = 0;
      for (size_t i = 0; i < later.size(); ++i) again += later[i] != changed_to[i];
      rate = std::max(rate, again / to_seconds(now() - sampled_at_));
    }
    // A move's scans know better.
    if (!guest_.is_leaving())
      tracker_.dirty_bytes_per_second = rate * guest_.bytes() / sample_.size();
  }

  // Hashes the pages that count as zeros again, if the last sample shows that many have been
  // filled. Returns whether it has. A guest fills its memory only once, and its drain would
  // otherwise have to begin with this.
  Task<bool> hash_filled_pages() {
    Semaphore::Permit lock = co_await guest_.lock();
    const auto counts_as_zero = [&](PageNumber page) {
      return guest_.table().tag(page) == page::Tag{} && !guest_.is_stale(page);
    };
    size_t filled = 0;
    for (size_t i = 0; i < sampled_tags_.size(); ++i)
      filled += sampled_tags_[i] != page::Tag{} && counts_as_zero(sample_[i]);
    if (guest_.retired() || filled < kMinFilled) co_return false;
    for (PageNumber page = 0; page < guest_.pages(); ++page) {
      if (counts_as_zero(page)) tracker_.set_stale(page);
    }
    lock.reset();
    co_await take_turn(0);
    co_return true;
  }

 private:
  Task<std::vector<page::Tag>> tags_of(std::span<const PageNumber> pages) const {
    std::vector<page::Tag> tags(pages.size());
    co_await background().run([&] {
      ReadBuffer copies;
      for (size_t i = 0; i < pages.size(); ++i) {
        const auto rest = pages.subspan(i);
        if (i % kPagesInRead == 0) {
          read_resident(guest_.memory(), rest.first(std::min(kPagesInRead, rest.size())), copies);
        }
        tags[i] = page::tag_of(page::page_at(copies, i % kPagesInRead).data());
      }
    });
    co_return tags;
  }

  LocalGuest& guest_;
  PageTracker& tracker_;
  size_t next_ = 0;  // in the circle
  std::vector<PageNumber> sample_;
  std::vector<page::Tag> sampled_tags_;
  Time sampled_at_;
};

}  // namespace

Task<bool> hash_stale_pages(LocalGuest& guest, Time deadline) {
  constexpr size_t kEnd = page::PageSet::npos;
  size_t page = guest.stale().find_first();
  do {
    std::vector<PageNumber> due;
    for (; page != kEnd && due.size() < kPagesInStep; page = guest.stale().find_next(page)) {
      if (!guest.tracker().is_hot(page)) due.push_back(page);
    }
    co_await hash(guest, due, sweeping());
  } while (page != kEnd && now() < deadline);
  co_return page == kEnd;
}

Task<> hash_in_background(std::shared_ptr<LocalGuest> guest) {
  BackgroundHasher hasher(*guest);
  for (Duration delay = kMinDelay; !guest->retired();
       delay = std::min(delay + delay / 4, kMaxDelay)) {
    const auto count = static_cast<size_t>(kPagesReadPerSecond * to_seconds(delay));
    auto error = co_await try_await(hasher.take_turn(count));
    if (!error && !guest->retired()) error = co_await try_await(hasher.measure_dirty_rate());
    bool is_filling = false;
    if (!error) error = co_await try_await(hasher.hash_filled_pages(), is_filling);
    if (is_filling) delay = kMinDelay;
    if (error && !guest->vmm().is_alive()) break;  // the agent deals with that
    co_await guest->wait_until_retired(now() + delay);
  }
}

}  // namespace gangway::guest
