#include "guest/tracking/background_hasher.h"

#include <algorithm>
#include <cmath>

#include "page/delta.h"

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
constexpr size_t kMuchOneIn = 32;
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

// One look at a page of the sample.
struct Glance {
  page::Tag tag;
  page::BlockSignature blocks{};
};

// A delta sends only the blocks that have changed.
double share_changed(const Glance& before, const Glance& after) {
  size_t changed = 0;
  for (size_t i = 0; i < before.blocks.size(); ++i) changed += before.blocks[i] != after.blocks[i];
  return 1.0 * changed / before.blocks.size();
}

Task<std::vector<Glance>> glance_at(LocalGuest& guest, std::span<const PageNumber> pages,
                                    Pool& pool) {
  std::vector<Glance> seen(pages.size());
  co_await pool.run([&] {
    const page::BlockHasher blocks(/*gang_secret=*/0);  // it is only for an estimate
    ReadBuffer copies;
    for (size_t i = 0; i < pages.size(); ++i) {
      const auto rest = pages.subspan(i);
      if (i % kPagesInRead == 0) {
        read_resident(guest.memory(), rest.first(std::min(kPagesInRead, rest.size())), copies);
      }
      const Bytes copy = page::page_at(copies, i % kPagesInRead);
      seen[i] = {page::tag_of(copy.data()), blocks.signature_of(copy)};
    }
  });
  co_return seen;
}

std::vector<PageNumber> draw_sample(const UsedMemory& used, size_t count) {
  const size_t pages = used.pages();
  std::vector<PageNumber> sample;
  sample.reserve(count);
  for (size_t i = 0; i < count; ++i)
    sample.push_back(used.page(i * pages / count + page::hash_text("", i) % (pages / count)));
  return sample;
}

class BackgroundHasher {
 public:
  explicit BackgroundHasher(LocalGuest& guest) : guest_(guest), tracker_(guest.tracker()) {}

  // Hashes the stale pages that are cold, and reads `count` more pages of the circle.
  Task<> take_turn(size_t count) {
    constexpr size_t kEnd = page::PageSet::npos;
    Semaphore::Permit lock = co_await guest_.lock();
    if (guest_.retired()) co_return;
    used_ = co_await guest_.survey_use(sweeping());
    page::PageSet in_turn(guest_.pages());
    for (count = std::min(count, used_->pages()); count > 0; --count) {
      next_ %= used_->pages();
      in_turn.set(used_->page(next_++));
    }
    const page::PageSet pages = in_turn | guest_.stale();
    for (size_t page = pages.find_first(); page != kEnd && !guest_.retired();) {
      std::vector<PageNumber> due;
      for (; page != kEnd && due.size() < kPagesInStep; page = pages.find_next(page)) {
        if (in_turn[page]) tracker_.age_write_count(page);
        if (in_turn[page] || (guest_.is_stale(page) && !tracker_.is_hot(page))) due.push_back(page);
      }
      co_await hash(guest_, due, background());
      lock.reset();
      lock = co_await guest_.lock();
    }
  }

  // Draws another sample if the guest's use of memory has changed much.
  Task<> renew_sample() {
    const size_t pages = used_->pages();
    if (std::max(pages, sampled_pages_) - std::min(pages, sampled_pages_) <= pages / kMuchOneIn)
      co_return;
    const size_t count =
        std::min({kMaxPagesInSample, guest_.pages() / kPagesForEachSample + 1, pages});
    std::vector<PageNumber> sample = draw_sample(*used_, count);
    sampled_ = co_await glance_at(guest_, sample, background());
    sample_ = std::move(sample);
    sampled_pages_ = pages;
    sampled_at_ = now();
  }

  // Reads a fixed sample of pages again. A page that has changed since the last turn may have been
  // written many times, so a busy guest's changed pages get a second look soon after. One that
  // was zero counts only if it changes again, since a guest fills its memory only once.
  Task<> measure_dirty_rate() {
    const std::vector<Glance> seen = co_await glance_at(guest_, sample_, background());
    const Duration interval = now() - std::exchange(sampled_at_, now());
    const std::vector<Glance> earlier = std::exchange(sampled_, seen);
    if (earlier.empty()) co_return;
    std::vector<PageNumber> changed;
    std::vector<Glance> changed_to;
    size_t rewritten = 0;
    double hot = 0;
    for (size_t i = 0; i < seen.size(); ++i) {
      if (seen[i].tag == earlier[i].tag) continue;
      changed.push_back(sample_[i]);
      changed_to.push_back(seen[i]);
      if (earlier[i].tag == page::Tag{}) continue;
      ++rewritten;
      hot += share_changed(earlier[i], seen[i]);
    }
    double rate = rewritten / to_seconds(interval);
    if (changed.size() >= kMinChangedWhenBusy &&
        !co_await guest_.wait_until_retired(now() + kSecondLook)) {
      const std::vector<Glance> later = co_await glance_at(guest_, changed, background());
      size_t again = 0;
      double shares = 0;
      for (size_t i = 0; i < later.size(); ++i) {
        again += later[i].tag != changed_to[i].tag;
        shares += share_changed(changed_to[i], later[i]);
      }
      rate = std::max(rate, again / to_seconds(now() - sampled_at_));
      if (again >= kMinChangedWhenBusy) hot = std::max(rewritten, again) * shares / again;
    }
    if (guest_.is_leaving()) co_return;  // a move's scans know better
    tracker_.dirty_bytes_per_second = rate * sampled_pages_ * kPageSize / sample_.size();
    tracker_.hot_pages = hot * sampled_pages_ / sample_.size();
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
    for (size_t i = 0; i < sampled_.size(); ++i)
      filled += sampled_[i].tag != page::Tag{} && counts_as_zero(sample_[i]);
    if (guest_.retired() || filled < kMinFilled) co_return false;
    for (size_t i = 0; i < used_->pages(); ++i) {
      if (counts_as_zero(used_->page(i))) tracker_.set_stale(used_->page(i));
    }
    lock.reset();
    co_await take_turn(0);
    co_return true;
  }

 private:
  LocalGuest& guest_;
  PageTracker& tracker_;
  std::optional<UsedMemory> used_;  // at the last turn
  size_t next_ = 0;                 // in the circle, which goes through that
  size_t sampled_pages_ = 0;        // for which the sample stands
  std::vector<PageNumber> sample_;
  std::vector<Glance> sampled_;
  Time sampled_at_;
};

}  // namespace

Task<bool> hash_stale_pages(LocalGuest& guest, Time deadline) {
  constexpr size_t kEnd = page::PageSet::npos;
  const size_t step = kPagesInStep / 4 * std::max<size_t>(sweeping().max_threads(), 4);
  size_t page = guest.stale().find_first();
  do {
    std::vector<PageNumber> due;
    for (; page != kEnd && due.size() < step; page = guest.stale().find_next(page)) {
      if (!guest.tracker().is_hot(page)) due.push_back(page);
    }
    co_await hash(guest, due, sweeping());
  } while (page != kEnd && now() < deadline);
  co_return page == kEnd;
}

// The more of the pages that change in the first interval change again in the second, the fewer the
// hot pages are. One that was zero does not count, since a guest fills its memory only once.
Task<Writes> measure_writes(LocalGuest& guest) {
  constexpr size_t kPages = 4096;
  constexpr Duration kInterval = 250ms;
  Semaphore::Permit lock = co_await guest.lock();
  const UsedMemory used = co_await guest.survey_use(sweeping());
  lock.reset();
  const std::vector<PageNumber> sample = draw_sample(used, std::min(kPages, used.pages()));
  std::array<std::vector<Glance>, 3> looks;
  looks[0] = co_await glance_at(guest, sample, sweeping());
  const Time began = now();
  for (const size_t look : {1, 2}) {
    co_await sleep(kInterval);
    looks[look] = co_await glance_at(guest, sample, sweeping());
  }
  double first = 0, second = 0, both = 0, shares = 0;
  for (size_t i = 0; i < sample.size(); ++i) {
    const auto has_changed = [&](size_t look) {
      return looks[look][i].tag != page::Tag{} && looks[look][i].tag != looks[look + 1][i].tag;
    };
    first += has_changed(0);
    second += has_changed(1);
    both += has_changed(0) && has_changed(1);
    for (const size_t look : {0, 1})
      shares += has_changed(look) ? share_changed(looks[look][i], looks[look + 1][i]) : 0;
  }
  const double changes = first + second;
  if (changes < kMinChangedWhenBusy) co_return Writes();
  const double scale = 1.0 * used.pages() / sample.size(), share = shares / changes;
  const double hot = std::min<double>(first * second / (both + 1), sample.size());
  co_return Writes{.bytes_per_second = (changes - std::sqrt(changes)) * scale * kPageSize /
                                       to_seconds(now() - began),
                   .hot_pages = hot * scale * share,
                   .changed_share = share};
}

Task<> hash_in_background(std::shared_ptr<LocalGuest> guest) {
  BackgroundHasher hasher(*guest);
  for (Duration delay = kMinDelay; !guest->retired();
       delay = std::min(delay + delay / 4, kMaxDelay)) {
    const auto count = static_cast<size_t>(kPagesReadPerSecond * to_seconds(delay));
    auto error = co_await try_await(hasher.take_turn(count));
    if (!error && !guest->retired()) error = co_await try_await(hasher.measure_dirty_rate());
    if (!error && !guest->retired()) error = co_await try_await(hasher.renew_sample());
    bool is_filling = false;
    if (!error) error = co_await try_await(hasher.hash_filled_pages(), is_filling);
    if (is_filling) delay = kMinDelay;
    if (error && !guest->vmm().is_alive()) break;  // the agent deals with that
    co_await guest->wait_until_retired(now() + delay);
  }
}

}  // namespace gangway::guest
