#include "guest/copy.h"

#include <algorithm>

namespace gangway::guest {
namespace {

constexpr size_t kPagesInBatch = 128;
constexpr size_t kPagesInScan = kGiB / kPageSize;  // on one thread

// A scan costs the host its own time, and the guest a fault for each page that it then writes.
constexpr Duration kFaultCost = 2us;
constexpr int kRestPerScanCost = 200;
constexpr Duration kShortestRest = 2s;
constexpr Duration kLongestRest = 20s;  // which it grows to while nothing costly forces more

}  // namespace

Copy::Copy(proto::GuestDefinition definition, uint64_t instance, std::unique_ptr<Guest> process,
           bool empty)
    : definition_(std::move(definition)),
      isolated_tenant_(definition_.isolated() ? "tenant " + definition_.tenant() : ""),
      instance_(instance),
      process_(std::move(process)),
      memory_(process_->memory()),
      table_(memory_.size() / kPageSize),
      heat_(pages()) {
  stale_.resize(pages(), !empty);
}

Copy::~Copy() {
  // Unmapping gigabytes would stop the loop for as long as a pause.
  spawn("unmapping a guest", [](std::unique_ptr<Guest> process) -> Task<> {
    co_await blocking().run([&] { process.reset(); });
  }(std::move(process_)));
}

Task<> Copy::scan(Priority priority) {
  const Gate::Pass pass = co_await scanning_.enter();  // or one could miss what the other has taken
  const Time began = now();
  std::vector<std::optional<std::vector<PageRange>>> parts((pages() - 1) / kPagesInScan + 1);
  const auto take = [&](size_t part) -> Task<> {
    const PageRange within{static_cast<PageNumber>(part * kPagesInScan),
                           static_cast<PageNumber>(std::min((part + 1) * kPagesInScan, pages()))};
    parts[part] = co_await blocking().run([&] { return process_->take_dirty(within); }, priority);
  };
  // The first may wait for the process to come up, and must not take the disks' threads meanwhile.
  size_t next = 0;
  if (!scanned_) co_await take(next++);
  Group all;
  while (next < parts.size()) all.start(take(next++));
  co_await all.join();

  size_t count = 0;
  const auto note_written = [&](PageNumber page) {
    if (!scanned_) return;  // the first scan only starts the tracking
    stale_[page] = true;
    heat_[page] += heat_[page] < 255;
    ++count;
  };
  if (std::ranges::all_of(parts, [](const auto& part) { return part.has_value(); })) {
    for (const auto& part : parts) {
      for (const PageRange& range : *part) {
        for (PageNumber page = range.begin; page < range.end; ++page) note_written(page);
      }
    }
  } else {
    for (const PageNumber page : co_await sweep(priority)) note_written(page);
  }
  if (scanned_) dirty_rate_ = count * kPageSize / to_seconds(now() - *scanned_);
  const Duration cost =
      (now() - began) * std::ssize(parts) + static_cast<int64_t>(count) * kFaultCost;
  scan_cost_ = scanned_ ? cost : Duration();
  scanned_ = began;
}

Task<std::vector<PageNumber>> Copy::sweep(Priority priority, page::Table::Sweep how) {
  how.is_hole = [this](PageNumber begin, PageNumber end) {
    return process_->is_hole({begin, end});
  };
  return table_.sweep(memory_, priority, std::move(how));
}

Task<std::vector<PageNumber>> Copy::sweep_in_pause(const std::atomic<bool>& called_off) {
  const auto check = [&called_off] {
    if (called_off) throw Error(Error::kFailed, "the pause was called off");
  };
  return sweep(Priority::kUrgent, {.before_stretch = check});
}

// Only the middle half of the part is timed. The rest is spent waking threads and waiting for the
// last, which a whole sweep does only once. Whole sweeps have taken a quarter longer than that
// says.
Task<Duration> Copy::time_sweep() {
  constexpr size_t kParts = 12;
  const size_t part = stretches() / kParts;
  std::atomic<size_t> begun = 0;
  Time from;
  Time to;
  const auto mark = [&] {
    const size_t count = begun++;
    if (count == part / 4) from = now();
    if (count == part * 3 / 4) to = now();
  };
  // Another part each time, since the last may still be in a cache.
  co_await sweep(Priority::kUrgent, {.first_stretch = sweeps_timed_++ % kParts * part,
                                     .stretches = part,
                                     .before_stretch = mark});
  co_return std::max(to - from, Duration()) * 2 * kParts * 5 / 4;
}

Task<std::vector<PageNumber>> Copy::rehash(std::span<const PageNumber> pages, Pool& pool,
                                           Priority priority) {
  for (const PageNumber page : pages) stale_[page] = false;
  std::vector<uint8_t> differs(pages.size());
  const auto hash = [&](size_t begin, size_t end) {
    // To read memory that the guest has never touched would make the kernel provide it.
    const PageRange span{pages[begin], pages[end - 1] + 1};
    if (span.end - span.begin == end - begin && table_.is_zero(span.begin, span.end) &&
        process_->is_hole(span)) {
      return;
    }
    // The digest and the tag must come from the same bytes, which the guest cannot touch.
    const Buffer copies((end - begin) * kPageSize);
    std::vector<size_t> copied;
    for (size_t i = begin; i < end; ++i) {
      const Bytes live = page::page_at(memory_, pages[i]);
      if (page::tag_of(live.data()) == table_.tag(pages[i])) continue;
      page::copy_page(live, page::page_at(copies.span(), copied.size()));
      copied.push_back(i);
    }
    const auto hashes = page::hash_pages(copies.span().first(copied.size() * kPageSize));
    for (size_t k = 0; k < copied.size(); ++k) {
      table_.set(pages[copied[k]], hashes[k]);
      differs[copied[k]] = true;
    }
  };
  co_await pool.for_slices(pages.size(), kPagesInBatch, hash, priority);
  std::vector<PageNumber> changed;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (differs[i]) changed.push_back(pages[i]);
  }
  co_return changed;
}

Task<std::vector<PageNumber>> Copy::check_stale() {
  std::vector<PageNumber> stale = page::members_of(stale_);
  stale_.reset();
  return check(std::move(stale));
}

Task<std::vector<PageNumber>> Copy::check(std::vector<PageNumber> pages) {
  std::mutex mutex;
  std::vector<PageNumber> wrong;
  const auto compare = [&](size_t begin, size_t end) {
    for (const PageNumber page : std::span(pages).subspan(begin, end - begin)) {
      if (page::tag_of(page::page_at(memory_, page).data()) == table_.tag(page)) continue;
      const std::lock_guard lock(mutex);
      wrong.push_back(page);
    }
  };
  co_await compute().for_slices(pages.size(), 512, compare, Priority::kUrgent);
  co_return wrong;
}

void Copy::place(PageNumber page, Bytes content, const page::Hashes& hashes) {
  page::copy_page(content, page::page_at(memory_, page));
  table_.set(page, hashes);
}

std::vector<uint32_t> Copy::blank_stretches() const {
  std::vector<uint32_t> blank;
  for (uint32_t stretch = 0; stretch < stretches(); ++stretch) {
    const size_t begin = stretch * page::Table::kPagesInStretch;
    const size_t end = std::min(begin + page::Table::kPagesInStretch, pages());
    bool known = table_.is_zero(begin, end);
    for (size_t page = begin; known && page < end; ++page) known = !is_stale(page);
    if (known) blank.push_back(stretch);
  }
  return blank;
}

Task<> Copy::fault_in(std::vector<uint32_t> blank, size_t first) {
  constexpr size_t kStretch = page::Table::kPagesInStretch;
  constexpr size_t kStretchesInJob = 4;
  // Enough to stay ahead of the pages that are arriving. More would crowd them out.
  const size_t lane_count = std::clamp<size_t>(memory_.size() / kGiB, 1, 4);
  const auto self = shared_from_this();
  const auto provide = [&](size_t begin, size_t end) {
    for (size_t step = begin; step < end; ++step) {
      const size_t stretch = (first + step) % stretches();
      if (std::ranges::binary_search(blank, stretch)) continue;
      const PageNumber page = stretch * kStretch;
      if (!process_->provide({page, static_cast<PageNumber>(std::min(page + kStretch, pages()))})) {
        throw Error(Error::kNoRoom, "this host has no memory left for {}", name());
      }
    }
  };
  size_t next = 0;
  Group lanes;
  for (size_t lane = 0; lane < lane_count; ++lane) {
    lanes.start([&]() -> Task<> {
      while (next < stretches() && !retired_) {
        const size_t begin = next;
        const size_t end = next = std::min(begin + kStretchesInJob, stretches());
        co_await compute().run([&] { provide(begin, end); });
      }
    });
  }
  co_await lanes.join();
}

void Copy::hash_ahead() {
  if (std::exchange(hashing_ahead_, true)) return;
  spawn("hashing " + name(), [self = shared_from_this()] { return self->keep_hashing(); });
}

void Copy::retire() {
  retired_ = true;
  retiring_.notify();
}

Task<> Copy::keep_hashing() {
  for (Duration rest = kShortestRest; !retired_; rest = std::min(rest + rest / 4, kLongestRest)) {
    // A guest that has died is the agent's business.
    if (co_await attempt(hash_cold_pages()) && !process_->is_alive()) break;
    co_await retiring_.until([&] { return retired_; },
                             now() + std::max(rest, kRestPerScanCost * scan_cost_));
  }
}

Task<> Copy::hash_cold_pages() {
  constexpr size_t kPagesInTurn = 2048;  // for which a move may have to wait
  Gate::Pass pass = co_await lock();
  if (retired_) co_return;
  for (uint8_t& heat : heat_) heat -= (heat + 2) / 4;
  co_await scan(Priority::kNormal);
  for (PageNumber next = 0; next < pages() && !retired_;) {
    std::vector<PageNumber> cold;
    for (; next < pages() && cold.size() < kPagesInTurn; ++next) {
      if (is_stale(next) && !is_hot(next)) cold.push_back(next);
    }
    co_await rehash(cold, background(), Priority::kNormal);
    pass.reset();
    pass = co_await lock();
  }
}

}  // namespace gangway::guest
