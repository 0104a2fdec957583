#include "guest/local_guest.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "guest/tracking/background_hasher.h"

namespace gangway::guest {
namespace {

constexpr size_t kPagesInBatch = 128;
constexpr size_t kPagesInChunk = page::DigestTable::kPagesInChunk;

Task<> end_tracking(std::shared_ptr<LocalGuest> guest) {
  Semaphore::Permit lock = co_await guest->lock();
  co_await guest->tracker().stop();
  lock.reset();
  const auto restore_some = [&] { return guest->memory().restore_huge_pages(); };
  for (bool more = true; more && !guest->retired();) more = co_await populating().run(restore_some);
}

}  // namespace

LocalGuest::LocalGuest(proto::GuestDefinition definition, InstanceId instance,
                       std::unique_ptr<Vmm> vmm, bool empty)
    : definition_(std::move(definition)),
      isolated_tenant_(isolated_tenant_of(definition_)),
      instance_(instance),
      vmm_(std::move(vmm)),
      memory_(vmm_->memory()),
      table_(memory_.pages()),
      tracker_(memory_, table_, /*all_stale=*/!empty),
      pause_(empty ? Pause::kNone : Pause::kUnknown) {}

LocalGuest::~LocalGuest() {
  // To let go of a process's memory may take as long as a pause.
  spawn("closing a guest", [](std::unique_ptr<Vmm> vmm) -> Task<> {
    co_await blocking().run([&] { vmm.reset(); });
  }(std::move(vmm_)));
}

Task<std::vector<PageNumber>> LocalGuest::sweep(Priority priority, Checkpoint checkpoint) {
  return sweep({~page::PageSet(pages())}, priority, std::move(checkpoint));
}

Task<std::vector<PageNumber>> LocalGuest::sweep(Part part, Priority priority,
                                                Checkpoint checkpoint) {
  const auto note_progress = [this, checkpoint = std::move(checkpoint)] {
    swept_at_ = now();
    if (checkpoint) checkpoint();
  };
  return guest::sweep(memory_, table_, std::move(part), priority, note_progress);
}

Task<std::vector<PageNumber>> LocalGuest::compare(std::vector<PageNumber> pages, Priority priority,
                                                  Checkpoint checkpoint) {
  return guest::compare(memory_, table_, std::move(pages), priority, std::move(checkpoint));
}

PageRange LocalGuest::pages_of(size_t chunk) const {
  return {static_cast<PageNumber>(chunk * kPagesInChunk),
          static_cast<PageNumber>(std::min((chunk + 1) * kPagesInChunk, pages()))};
}

// A page that a scan reports meanwhile has been written, and must stay stale.
Task<UsedMemory> LocalGuest::survey_use(Pool& pool, Priority priority) {
  const Semaphore::Permit no_scans = co_await tracker_.hold_scans();
  UsedMemory used = co_await UsedMemory::find(memory_, table_, pool, priority);
  tracker_.clear_stale(~used.as_set());
  pages_in_use_ = used.pages();
  co_return used;
}

Task<double> LocalGuest::measure_read_bytes_per_second(size_t pages_to_read) {
  const UsedMemory used = co_await survey_use(compute(), Priority::kUrgent);
  std::vector<PageNumber> sample = co_await compute().run(
      [&] {
        std::vector<PageNumber> resident;
        const size_t stride = std::max<size_t>(used.pages() / pages_to_read, 1);
        for (size_t number = 0; number < used.chunks().size(); number += stride) {
          const auto chunk = numbers_in(used.chunks()[number]);
          const std::vector<Residence> residence = memory_.residence(chunk);
          for (size_t i = 0; i < chunk.size(); ++i) {
            if (residence[i] == Residence::kResident) resident.push_back(chunk[i]);
          }
        }
        return resident;
      },
      Priority::kUrgent);
  if (sample.empty()) co_return INFINITY;
  const size_t bytes = sample.size() * kPageSize;
  const Time began = now();
  co_await compare(std::move(sample), Priority::kUrgent);
  co_return bytes / to_seconds(std::max<Duration>(now() - began, 1ns));
}

Task<size_t> LocalGuest::count_pages_in_use() {
  co_return (co_await survey_use(compute())).pages();
}

Task<std::vector<PageNumber>> LocalGuest::rehash(std::span<const PageNumber> pages, Pool& pool,
                                                 Priority priority) {
  for (const PageNumber page : pages) tracker_.set_stale(page, false);
  std::vector<uint8_t> differs(pages.size());
  const auto hash = [&](size_t begin, size_t end) {
    // To read memory that the guest has never touched would make the kernel provide it.
    const PageRange span{pages[begin], pages[end - 1] + 1};
    if (span.end - span.begin == end - begin && table_.is_zero(span.begin, span.end) &&
        memory_.is_hole(span)) {
      return;
    }
    // The digest and the tag must come from the same bytes, which the guest cannot touch.
    const Buffer copies((end - begin) * kPageSize);
    memory_.read(pages.subspan(begin, end - begin), copies.span());
    const auto hashes = page::hash_pages(copies.span());
    for (size_t i = begin; i < end; ++i) {
      differs[i] = hashes[i - begin].tag != table_.tag(pages[i]);
      if (differs[i]) table_.set(pages[i], hashes[i - begin]);
    }
  };
  co_await pool.for_slices(pages.size(), kPagesInBatch, hash, priority);
  std::vector<PageNumber> changed;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (differs[i]) changed.push_back(pages[i]);
  }
  co_return changed;
}

void LocalGuest::place(std::span<const PageNumber> pages, Bytes content,
                       std::span<const page::Hashes> hashes) {
  const auto set_hashes = [&] {
    for (size_t i = 0; i < pages.size(); ++i) table_.set(pages[i], hashes[i]);
  };
  try {
    memory_.write(pages, content);
  } catch (const Error&) {
    // The vault still gets these pages, and later ones may be compressed against them.
    set_hashes();
    throw;
  }
  set_hashes();
}

std::vector<uint32_t> LocalGuest::zero_chunks() const {
  std::vector<uint32_t> zero_chunks;
  for (uint32_t chunk = 0; chunk < chunks(); ++chunk) {
    const auto [begin, end] = pages_of(chunk);
    if (table_.is_zero(begin, end) && stale().find_from(begin, end) == page::PageSet::npos)
      zero_chunks.push_back(chunk);
  }
  return zero_chunks;
}

Task<> LocalGuest::prefault(std::vector<uint32_t> zero_chunks, size_t first,
                            std::function<bool(PageRange)> is_begun) {
  constexpr size_t kChunksInJob = 4;
  // A thread provides 0.4 GB/s or more. Three cores in eight stay ahead of the pages that the
  // others can take in; more took the cores that those need (journal/transfer.md).
  std::vector<uint32_t> wanted;
  std::ranges::set_difference(std::views::iota(uint32_t{0}, static_cast<uint32_t>(chunks())),
                              zero_chunks, std::back_inserter(wanted));
  std::ranges::rotate(wanted, std::ranges::lower_bound(wanted, first));
  const size_t lane_count = std::max<size_t>(
      std::min(wanted.size() * kPagesInChunk * kPageSize / kGiB, populating().max_threads()), 1);
  const auto self = shared_from_this();
  const auto populate = [&](const std::vector<PageRange>& some) {
    for (const PageRange chunk : some) {
      if (!memory_.populate(chunk)) {
        throw Error(Error::kNoRoom, "this host has no memory left for {}", name());
      }
    }
  };
  size_t next = 0;
  TaskGroup lanes;
  for (size_t lane = 0; lane < lane_count; ++lane) {
    lanes.start([&]() -> Task<> {
      while (next < wanted.size() && !retired_) {
        std::vector<PageRange> some;
        while (next < wanted.size() && some.size() < kChunksInJob) {
          const PageRange chunk = pages_of(wanted[next++]);
          if (!is_begun || !is_begun(chunk)) some.push_back(chunk);
        }
        co_await populating().run([&] { populate(some); });
      }
    });
  }
  co_await lanes.join();
}

Task<std::shared_ptr<Semaphore::Permit>> LocalGuest::lock_to_leave() {
  const auto permit = std::make_shared<Semaphore::Permit>();
  move_lock_ = permit;
  *permit = co_await lock();
  co_return permit;
}

void LocalGuest::note_running() {
  pause_ = Pause::kNone;
  if (tracker_.has_started())
    spawn("ending the tracking of " + name(), end_tracking(shared_from_this()));
  if (std::exchange(has_run_here_, true)) return;
  spawn("hashing " + name(), hash_in_background(shared_from_this()));
}

void LocalGuest::retire() {
  retired_ = true;
  retiring_.notify();
}

Task<bool> LocalGuest::wait_until_retired(Time deadline) {
  return retiring_.until([this] { return retired_; }, deadline);
}

}  // namespace gangway::guest
