#include "dedup/staged_pages.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "page/compression.h"

namespace gangway::dedup {
namespace {

// A page that another guest brought costs the whole of its frame, so frames are short.
// journal/staging.md has the measurements.
constexpr size_t kPagesInFrame = 16;
// What a daemon needs for a frame and for a page: see journal/staged-owners.md.
constexpr uint64_t kMemoryOfFrame = 200;
constexpr uint64_t kMemoryOfPage = 22;
// A sweep lets the loop run after some milliseconds of work.
constexpr size_t kPagesInStep = 32768;
constexpr Duration kRestInSweep = 1ms;
constexpr size_t kUnneededAtMost = 512;  // frames, so a sweep takes 32 MiB more of the disk

// What one read wants of one log.
struct Wanted {
  std::vector<std::pair<vault::Location, uint32_t>> pages;  // with their places in the result
  std::vector<vault::Extent> extents;
  std::vector<Buffer> frames;  // empty if they could not be read
  vault::LogKey key;
};

// A page that cannot be had becomes zeros, and so fails its check as any damaged one does.
void unpack(const Wanted& wanted, MutableBytes into) {
  auto next = wanted.pages.begin();
  for (size_t i = 0; i < wanted.extents.size(); ++i) {
    Buffer plain;
    try {
      if (i < wanted.frames.size())
        plain = vault::Frame::unpack(wanted.key, wanted.frames[i]).plain;
    } catch (const Error& error) {
      spdlog::debug("reading staged pages: {}", error.what());
    }
    for (; next != wanted.pages.end() && next->first.frame() == wanted.extents[i]; ++next) {
      const MutableBytes page = page::page_at(into, next->second);
      if (next->first.slot() < plain.size() / kPageSize) {
        page::copy_page(page::page_at(plain.span(), next->first.slot()), page);
      } else {
        std::ranges::fill(page, 0);
      }
    }
  }
}

// A guest's first note precedes its pages, and is kept. It names their owner if the rest is lost.
bool is_introduction(const StagedGuest::Note& note, size_t part) {
  return part == 0 && note.version == 1;
}

auto key_of(const proto::StagedOwner& owner, size_t pages = 0) {
  return std::tuple(owner.source(), owner.guest(), owner.dedup_domain(), pages);
}

}  // namespace

std::vector<StagedPages::Frame> StagedPages::pack(const vault::LogKey& key,
                                                  std::span<const page::Fingerprint> fingerprints,
                                                  const Buffer& pages) {
  std::vector<Frame> frames;
  for (size_t first = 0; first < fingerprints.size(); first += kPagesInFrame) {
    const auto some =
        fingerprints.subspan(first, std::min(kPagesInFrame, fingerprints.size() - first));
    const Buffer plain = pages.slice(first * kPageSize, some.size() * kPageSize);
    const Buffer packed = page::compress(plain, page::Effort::kCore);
    const vault::Frame::Label label{.fingerprints = {some.begin(), some.end()}};
    frames.push_back({vault::Frame::make(key, label, packed.span(), plain.size()),
                      share_fingerprints(label.fingerprints)});
  }
  return frames;
}

std::shared_ptr<vault::Log> StagedPages::open_log(
    const std::function<std::shared_ptr<vault::Log>()>& make) {
  if (!open_ || open_->is_removed()) {
    logs_.emplace_back(open_ = make());
    end_ = 0;
  }
  return open_;
}

StagedPages::IndexedLog& StagedPages::indexed(const std::shared_ptr<vault::Log>& log) {
  const auto known =
      std::ranges::find(logs_, log.get(), [](const IndexedLog& each) { return &each.index.log(); });
  return known != logs_.end() ? *known : logs_.emplace_back(log);
}

vault::Extent StagedPages::put(const std::shared_ptr<vault::Log>& log, const vault::Frame& frame) {
  GANGWAY_CHECK(log == open_);
  const auto extent = vault::Extent::at(end_, frame.bytes().size());
  end_ = extent.end();
  log->put(extent, frame);
  return extent;
}

void StagedPages::append(const std::shared_ptr<vault::Log>& log, const Frame& frame) {
  if (!log->is_removed())
    indexed(log).index.add(put(log, frame.frame), vault::Kind::kPages, frame.fingerprints);
}

void StagedPages::add(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
                      SharedFingerprints fingerprints) {
  indexed(log).index.add(extent, vault::Kind::kPages, std::move(fingerprints));
}

void StagedPages::prefetch(page::Fingerprint fingerprint) const {
  for (const IndexedLog& each : logs_) each.index.prefetch(fingerprint);
}

std::pair<vault::Log*, vault::Location> StagedPages::locate(page::Fingerprint fingerprint) const {
  for (const auto& [index, used, unneeded] : logs_) {
    if (index.log().is_removed()) continue;
    if (const auto entry = index.find(fingerprint)) return {&index.log(), index.location(*entry)};
  }
  return {};
}

void StagedPages::list(size_t shard, proto::ShardContents& into) const {
  for (const IndexedLog& each : logs_) {
    if (!each.index.log().is_removed()) each.index.list(shard, into);
  }
}

Task<VerifiedPages> StagedPages::read(std::span<const page::Fingerprint> fingerprints,
                                      IndexList which, const page::Fingerprinter& fingerprinter,
                                      Priority priority) {
  if (awaits_sweep()) co_await swept_.until([&] { return !awaits_sweep(); });
  const auto reading = reading_;
  std::map<vault::Log*, Wanted> by_log;
  IndexList known;
  for (const uint32_t i : which) {
    const auto [log, location] = locate(fingerprints[i]);
    if (!location) continue;
    by_log[log].pages.emplace_back(location, known.size());
    known.push_back(i);
  }
  for (auto& [log, wanted] : by_log) {
    std::ranges::sort(wanted.pages);
    for (const auto& [location, place] : wanted.pages) {
      if (wanted.extents.empty() || wanted.extents.back() != location.frame())
        wanted.extents.push_back(location.frame());
    }
    wanted.key = log->key();
    if (const auto error =
            co_await try_await(log->read_many(wanted.extents, priority), wanted.frames)) {
      spdlog::warn("reading {} staged pages: {}", wanted.pages.size(), error->what());
    }
  }
  const auto unpack_and_hash = [&] {
    const Buffer bytes(known.size() * kPageSize);
    for (const auto& [log, wanted] : by_log) unpack(wanted, bytes.span());
    return VerifiedPages::verify(bytes, known, fingerprints, fingerprinter);
  };
  VerifiedPages pages = co_await compute().run(unpack_and_hash, priority);
  if (pages.size() == known.size()) co_return pages;

  if (damaged_++ == 0)
    spdlog::warn("some staged pages are damaged (drain={})", logs_.front().index.log().gang());
  for (const uint32_t i : known) {
    if (std::ranges::count(pages.which, i) != 0) continue;
    for (IndexedLog& each : logs_) each.index.erase(fingerprints[i]);
  }
  co_return pages;
}

uint64_t StagedPages::losses() const {
  uint64_t sum = damaged_;
  for (const IndexedLog& each : logs_)
    sum += each.index.log().is_removed() + each.index.log().frames_lost();
  return sum;
}

uint64_t StagedPages::memory_bytes() const {
  uint64_t sum = 0;
  for (const IndexedLog& each : logs_)
    sum += kMemoryOfFrame * each.index.frames_held() + kMemoryOfPage * each.index.pages_held();
  for (const auto& [key, guest] : guests_) sum += guest->memory_bytes();
  return sum;
}

// ---- Whose they are

std::shared_ptr<StagedGuest> StagedPages::guest(const proto::StagedOwner& owner, size_t pages) {
  std::shared_ptr<StagedGuest>& known = guests_[key_of(owner, pages)];
  if (!known) {
    known = std::make_shared<StagedGuest>(owner, pages);
    known->losses_seen = losses();
  }
  return known;
}

std::shared_ptr<const StagedGuest::Layout> StagedPages::find_layout(const proto::StagedOwner& owner,
                                                                    size_t pages) const {
  const auto found = guests_.find(key_of(owner, pages));
  return found != guests_.end() ? found->second->layout() : nullptr;
}

void StagedPages::assign(StagedGuest& guest, PageNumber page, page::Fingerprint fingerprint,
                         page::Fingerprint stored) {
  guest.set(page, fingerprint, stored);
  if (is_marking_) mark_used(stored);
}

void StagedPages::write_note(const std::shared_ptr<vault::Log>& log, StagedGuest& guest,
                             size_t part) {
  if (log->is_removed() || guest.is_withdrawn) return;
  const proto::StagedNote text = guest.write_note(part);
  const std::string plain = text.SerializeAsString();
  const auto frame =
      vault::Frame::make(log->key(), {.kind = vault::Kind::kRecord}, as_bytes(plain), plain.size());
  StagedGuest::Note& note = guest.notes()[part];
  if (note.log && !is_introduction(note, part)) indexed(note.log).unneeded.push_back(note.extent);
  note = {log, put(log, frame), text.version()};
}

Task<> StagedPages::read_note(std::shared_ptr<vault::Log> log, vault::Extent extent) {
  const Buffer plain = (co_await log->unpack(extent, Priority::kNormal)).plain;
  proto::StagedNote text;
  if (!text.ParseFromArray(plain.data(), plain.size())) co_return;
  StagedGuest& owner = *guest(text.owner(), text.pages());
  StagedGuest::Note note{log, extent, text.version()};
  if (note.version > owner.note(text.part()).version) {
    std::swap(note, owner.note(text.part()));
    owner.read_note(text);
  }
  if (note.log && !is_introduction(note, text.part()))
    indexed(note.log).unneeded.push_back(note.extent);
}

Task<> StagedPages::check_notes() {
  size_t work = 0;
  for (const auto guests = guests_; const auto& [key, guest] : guests) {
    const StagedGuest::Note& first = guest->notes()[0];
    bool is_whole = first.log && !is_introduction(first, 0);
    for (size_t page = guest->next_listed(0); is_whole && page < guest->layout()->size();
         page = guest->next_listed(page + 1)) {
      if (const page::Fingerprint stored = guest->stored_as(page)) is_whole = !!find(stored);
      if (++work % kPagesInStep == 0) co_await sleep(kRestInSweep);
    }
    if (!is_whole) guest->losses_seen.reset();
  }
}

void StagedPages::introduce(const std::shared_ptr<vault::Log>& log, StagedGuest& guest) {
  if (!guest.notes()[0].is_stored()) write_note(log, guest, 0);
}

Task<> StagedPages::sync(std::shared_ptr<vault::Log> log, StagedGuest& guest) {
  // Part 0 is written last, so a log that loses its end falls back to the introduction.
  bool has_news = is_introduction(guest.notes()[0], 0);
  for (size_t part = guest.notes().size(); part-- > 0;) {
    const StagedGuest::Note& note = guest.notes()[part];
    const bool is_due = note.has_changed || (note.log && guest.losses_seen != losses());
    has_news |= is_due;
    if (part == 0 ? has_news : is_due) write_note(log, guest, part);
  }
  co_await log->sync();
  co_await try_await(discard_unneeded());  // only the earlier notes, which are small
}

void StagedPages::withdraw(const proto::ReviewStaged& review) {
  std::set<GuestKey> withdrawn;
  for (const proto::StagedOwner& owner : review.withdrawn()) withdrawn.insert(key_of(owner));
  withdrawals_ += std::erase_if(guests_, [&](const auto& entry) {
    StagedGuest& guest = *entry.second;
    guest.is_withdrawn = withdrawn.contains(key_of(guest.owner()));
    if (guest.is_withdrawn) std::ranges::copy(guest.notes(), std::back_inserter(orphaned_notes_));
    return guest.is_withdrawn;
  });
}

Task<proto::StagedOnHost> StagedPages::list_guests() {
  for (size_t i = 0; i < logs_.size(); ++i)  // NOLINT(modernize-loop-convert): it may grow
    co_await try_await(logs_[i].index.log().check_file());
  proto::StagedOnHost list;
  for (const auto& [key, guest] : guests_) {
    const StagedGuest::Note& note = guest->notes()[0];
    proto::StagedOnHost::Guest& listed = *list.add_guests();
    *listed.mutable_owner() = guest->owner();
    listed.set_is_whole(guest->losses_seen == losses() &&
                        (!note.log || note.log->file_bytes() > 0));
  }
  // The logs of 0.2.0 do not say whose their pages are, so those are listed without an owner.
  const auto has_pages = [](const IndexedLog& each) { return each.index.pages_held() > 0; };
  if (guests_.empty() && withdrawals_ == 0 && std::ranges::any_of(logs_, has_pages))
    list.add_guests()->set_is_whole(losses() == 0);
  co_return list;
}

// ---- Sweeps

bool StagedPages::is_worth_a_sweep() const {
  return std::ranges::any_of(logs_, [](const IndexedLog& each) {
    return each.index.log().is_removed() && each.index.pages_held() > 0;
  });
}

void StagedPages::mark_used(page::Fingerprint fingerprint) {
  for (auto& [index, used, unneeded] : logs_) {
    const auto entry = index.find(fingerprint);
    if (!entry || index.log().is_removed()) continue;
    used.resize(index.frame_numbers());
    used[entry->frame] |= 1U << entry->slot;
    return;
  }
}

Task<> StagedPages::unlist_unused() {
  const uint64_t withdrawals = withdrawals_;
  size_t work = 0;
  is_marking_ = true;
  for (const auto guests = guests_; const auto& [key, guest] : guests) {
    for (size_t page = guest->next_listed(0); page < guest->layout()->size();
         page = guest->next_listed(page + 1)) {
      if (const page::Fingerprint stored = guest->stored_as(page)) mark_used(stored);
      if (++work % kPagesInStep == 0) co_await sleep(kRestInSweep);
    }
    // NOLINTNEXTLINE(modernize-loop-convert): it may grow
    for (size_t i = 0; i < guest->outdated().size(); ++i) {
      mark_used(guest->outdated()[i]);
      if (++work % kPagesInStep == 0) co_await sleep(kRestInSweep);
    }
  }
  for (size_t i = 0; i < logs_.size(); ++i) {  // NOLINT(modernize-loop-convert): it may grow
    auto& [index, used, unneeded] = logs_[i];
    for (uint32_t frame = 0; frame < index.frame_numbers(); ++frame) {
      used.resize(index.frame_numbers());
      for (const auto& [slot, fingerprint] : index.listed_in(frame)) {
        if ((used[frame] >> slot & 1) != 0) continue;
        index.erase(fingerprint);
        ++dropped_;
      }
      if (++work % (kPagesInStep / kPagesInFrame) == 0) co_await sleep(kRestInSweep);
    }
  }
  is_marking_ = false;
  for (IndexedLog& each : logs_) each.used.clear();
  swept_withdrawals_ = withdrawals;
  swept_.notify();
}

// Copies the pages of a frame that are still listed. A damaged one stays so, and fails when read.
Task<> StagedPages::rewrite(LogIndex& index, uint32_t frame, std::shared_ptr<vault::Log> to) {
  Wanted wanted{.extents = {index.location({frame, 0}).frame()}, .key = index.log().key()};
  std::vector<page::Fingerprint> fingerprints;
  for (const auto& [slot, fingerprint] : index.listed_in(frame)) {
    wanted.pages.emplace_back(index.location({frame, slot}), fingerprints.size());
    fingerprints.push_back(fingerprint);
  }
  co_await to->wait_for_capacity();
  wanted.frames = co_await index.log().read_many(wanted.extents, Priority::kNormal);
  const vault::LogKey key = to->key();
  const std::vector<Frame> frames = co_await compute().run([&] {
    const Buffer bytes(fingerprints.size() * kPageSize);
    unpack(wanted, bytes.span());
    return pack(key, fingerprints, bytes);
  });
  for (const Frame& each : frames) append(to, each);
}

// What replaces a frame is synced first. A read that has located it would take a hole for damage.
Task<> StagedPages::discard_unneeded() {
  const Semaphore::Permit permit = co_await discarding_.acquire();
  std::vector<std::pair<vault::Log*, std::vector<vault::Extent>>> due;
  for (auto& [index, used, unneeded] : logs_) {
    if (!unneeded.empty()) due.emplace_back(&index.log(), std::exchange(unneeded, {}));
  }
  if (due.empty()) co_return;
  const std::weak_ptr<const void> reads = std::exchange(reading_, std::make_shared<bool>());
  if (const auto log = open_; log && !log->is_removed()) co_await log->sync();
  while (!reads.expired()) co_await sleep(kRestInSweep);
  for (auto& [log, frames] : due) co_await log->discard(std::move(frames));
}

Task<> StagedPages::sweep(std::function<std::shared_ptr<vault::Log>()> open) {
  const Semaphore::Permit permit = co_await sweeping_.acquire();
  co_await unlist_unused();
  for (size_t i = 0; i < logs_.size(); ++i) {  // NOLINT(modernize-loop-convert): it may grow
    auto& [index, used, unneeded] = logs_[i];
    // Reads wait for the next sweep, which does the rest of this one too.
    for (uint32_t frame = 0; frame < index.frame_numbers() && !awaits_sweep(); ++frame) {
      if (frame % (kPagesInStep / kPagesInFrame) == 0) co_await sleep(kRestInSweep);
      const size_t listed = index.listed_in(frame).size();
      if (listed == index.slots_in(frame)) continue;
      if (listed > 0) co_await rewrite(index, frame, open());
      unneeded.push_back(index.drop(frame));
      if (unneeded.size() >= kUnneededAtMost) co_await discard_unneeded();
    }
  }
  co_await discard_unneeded();
  if (awaits_sweep()) co_return;
  for (const StagedGuest::Note& note : std::exchange(orphaned_notes_, {})) {
    if (note.log) indexed(note.log).unneeded.push_back(note.extent);
  }
  co_await discard_unneeded();
}

}  // namespace gangway::dedup
