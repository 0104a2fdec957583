#include "dedup/page_cache.h"

#include <spdlog/spdlog.h>

#include "base/memory_limit.h"
#include "page/compression.h"

namespace gangway::dedup {
namespace {

using vault::Extent;
using vault::kBlockSize;

// The share of the limit that the cache aims to stay under. The rest absorbs a disk's hiccups.
constexpr double kSpillFrom = 0.9;
// Its job queues behind those of all arriving frames, so one frame at a time would not keep up.
constexpr size_t kSpilledAtOnce = 8 * kMiB;
constexpr Duration kLookEvery = 100ms;    // at the limit, and at cordons
constexpr Duration kKeepIdleMemory = 2s;  // after the last frame

// A frame's name lies beyond the end of any log, since a spilled patch names its base's real place.
Extent name_of(size_t number) {
  return Extent::at(vault::kMaxLogBytes + number * kBlockSize, kBlockSize);
}
size_t number_of(Extent name) { return (name.offset() - vault::kMaxLogBytes) / kBlockSize; }

}  // namespace

void CacheBudget::add(int64_t held, int64_t idle) {
  held_bytes += held;
  idle_bytes += idle;
  if (held < 0) freed.notify();
}

void PageCache::account(int64_t bytes) {
  held_bytes_ += bytes;
  const uint64_t idle_before = std::exchange(idle_bytes_, stopped_ ? 0 : arena_.idle_bytes());
  budget_.add(bytes, idle_bytes_ - idle_before);
}

Task<> PageCache::open(std::function<Task<>()> unlock_vault, Recovered recovered) {
  if (budget_.holder == nullptr) co_return;
  const auto error = co_await try_await(take_over(unlock_vault, recovered));
  if (error) stop_labelling();
  if (error) throw Error(*error);
}

Task<> PageCache::take_over(std::function<Task<>()> unlock_vault, Recovered recovered) {
  files_ = co_await budget_.holder->open(gang_);
  CacheLabels labels(files_.labels);
  CacheLabels::Contents left;
  std::vector<vault::Arena::Piece> pieces;
  co_await blocking().run([&] {
    left = labels.read();
    std::vector<vault::Arena::Place> places;
    places.reserve(left.in_memory.size());
    for (const CacheLabels::Label& label : left.in_memory) places.push_back(label.place);
    pieces = arena_.use(files_.pages, places);
  });
  if (!pieces.empty()) co_await unlock_vault();
  if (stopped_) co_return stop_labelling();
  labels_.emplace(std::move(labels));
  spilled_.resize(left.spilled);
  std::vector<Extent> names;
  for (size_t i = 0; i < pieces.size(); ++i) {
    CacheLabels::Label& label = left.in_memory[i];
    // Its bases may be in the earlier daemon's log, which a frame of this cache cannot name.
    if (label.frame.kind == vault::Kind::kPatches && left.spilled > 0)
      label.frame.fingerprints.clear();
    names.push_back(
        keep({label.frame, std::move(pieces[i]), label.plain_size, label.compress_to_spill}));
  }
  if (!names.empty()) {
    spdlog::info("the page cache has kept {} in {} frames (drain={})", format_bytes(held_bytes_),
                 names.size(), gang_);
  }
  for (size_t i = 0; i < names.size() && !stopped_; ++i)
    co_await recovered(names[i], left.in_memory[i].frame);
}

void PageCache::stop() {
  if (std::exchange(stopped_, true)) return;
  stop_labelling();
  if (!writer_) return;
  spdlog::info("the page cache ends with {} in memory and {} on disk, in {} frames (drain={})",
               format_bytes(held_bytes_),
               format_bytes(spilled_.empty() ? 0 : spilled_.back().end()),
               spilled_.size() + in_memory_.size(), writer_->log()->gang());
  writer_->stop();
  spill_due_.notify();
}

Extent PageCache::add(Entry entry) {
  check_on_loop();
  if (stopped_) throw Error(Error::kConflict, "the drain is over");
  added_bytes_ += entry.packed.bytes.size();
  arrived_.set_pulled_bytes(arrived_.pulled_bytes() + entry.label.fingerprints.size() * kPageSize);
  const Extent name = keep(std::move(entry));
  const Entry& kept = in_memory_.back();
  update_labels([&] {
    budget_.holder->hold(gang_, files_);
    labels_->add({kept.label,
                  {kept.packed.offset, kept.packed.bytes.size()},
                  kept.plain_size,
                  kept.compress_to_spill});
  });
  return name;
}

// No move fails for the sake of the next daemon.
void PageCache::update_labels(const std::function<void()>& update) {
  try {
    if (labels_) update();
  } catch (const Error& error) {
    spdlog::warn("the page cache will not outlast this daemon: {} (drain={})", error.what(), gang_);
    stop_labelling();
  }
}

void PageCache::stop_labelling() {
  labels_.reset();
  if (budget_.holder != nullptr) budget_.holder->drop(gang_);
}

Extent PageCache::keep(Entry entry) {
  if (!writer_) {
    writer_ = make_writer_();
    spawn("spilling the page cache",
          [self = shared_from_this()] { return self->spill_when_due(); });
  }
  account(entry.packed.bytes.size());
  added_at_ = now();
  in_memory_.push_back(std::move(entry));
  const Extent name = name_of(spilled_.size() + in_memory_.size() - 1);
  if (should_spill()) spill_due_.notify();
  return name;
}

Task<vault::Frame::Contents> PageCache::unpack(Extent frame, Priority priority) {
  if (stopped_) throw Error(Error::kConflict, "the drain is over");
  if (frame < name_of(0)) co_return co_await writer_->log()->unpack(frame, priority);
  const size_t number = number_of(frame);
  if (number < spilled_.size())
    co_return co_await writer_->log()->unpack(spilled_[number], priority);
  const Entry entry = in_memory_.at(number - spilled_.size());
  const auto decompress = [&] {
    return page::decompress(Buffer::copy_of(entry.packed.bytes), entry.plain_size);
  };
  Buffer plain = co_await compute().run(decompress, priority);
  co_return vault::Frame::Contents{entry.label.kind, entry.label.fingerprints.size(),
                                   std::move(plain)};
}

Task<> PageCache::wait_for_room() {
  while (!has_room() && !stopped_) {
    spill_due_.notify();
    co_await budget_.freed.wait(now() + kLookEvery);
    if (budget_.failure && !has_room()) throw Error(*budget_.failure);
  }
}

void PageCache::note_arrival(uint64_t memory_bytes, const proto::Intake& planned) {
  arrived_.set_memory_bytes(arrived_.memory_bytes() + memory_bytes);
  planned_ = planned;
}

// It goes by the end of the drain, when it will hold the most and guests will have left it the
// least. So a disk that will be needed starts at once, and any other is left alone
// (journal/page-cache.md).
bool PageCache::should_spill() const {
  if (in_memory_.empty()) return false;
  const auto left = [](uint64_t all, uint64_t part) { return all - std::min(part, all); };
  const double kept_share = 1.0 * added_bytes_ / std::max<uint64_t>(arrived_.pulled_bytes(), 1);
  const double to_come = kept_share * left(planned_.pulled_bytes(), arrived_.pulled_bytes());
  const uint64_t last_limit =
      std::max(budget_.own_bytes,
               left(budget_.limit(), left(planned_.memory_bytes(), arrived_.memory_bytes())));
  return budget_.held_bytes + to_come > kSpillFrom * last_limit || writer_->is_mirrored();
}

Task<> PageCache::spill_when_due() {
  while (!stopped_) {
    writer_->mirror_if_cordoned();
    co_await give_back_idle_memory();
    if (!should_spill()) {
      co_await spill_due_.wait(now() + kLookEvery);
      continue;
    }
    budget_.failure = co_await try_await(spill_oldest());
    if (budget_.failure) co_await sleep(kLookEvery);
    budget_.failure.reset();
  }
  // Giving back gigabytes takes longer than the loop can wait.
  std::deque<Entry> entries = std::exchange(in_memory_, {});
  co_await compute().run([&] {
    entries.clear();
    arena_.trim_to(0);
  });
  account(-static_cast<int64_t>(held_bytes_));
}

Task<> PageCache::give_back_idle_memory() {
  const uint64_t others = budget_.held_bytes + budget_.idle_bytes - idle_bytes_;
  const uint64_t room =
      now() < added_at_ + kKeepIdleMemory ? std::max(budget_.limit(), others) - others : 0;
  if (idle_bytes_ <= room) co_return;
  co_await compute().run([&] { arena_.trim_to(room); });
  account(0);
}

Task<> PageCache::spill_oldest() {
  co_await writer_->log()->wait_for_capacity();
  std::vector<const Entry*> oldest;
  for (size_t bytes = 0; const Entry& entry : in_memory_) {
    // A patch's base must have its place already.
    if (!oldest.empty() && entry.label.kind == vault::Kind::kPatches) break;
    oldest.push_back(&entry);
    bytes += entry.packed.bytes.size();
    if (bytes >= queue_limit(kSpilledAtOnce)) break;
  }
  std::vector<vault::Frame> frames;
  co_await compute().run([&] {
    for (const Entry* entry : oldest) frames.push_back(frame_of(*entry));
  });
  if (stopped_) co_return;
  update_labels([&] { labels_->note_spilled(spilled_.size() + frames.size()); });
  for (vault::Frame& frame : frames) {
    const size_t bytes = in_memory_.front().packed.bytes.size();
    spilled_.push_back(writer_->append(std::move(frame)));
    in_memory_.pop_front();
    account(-static_cast<int64_t>(bytes));
  }
}

// In the log a patch names its base's real place, so that the log can be read without this cache.
vault::Frame PageCache::frame_of(const Entry& entry) const {
  const vault::LogKey& key = writer_->log()->key();
  if (!entry.compress_to_spill)
    return vault::Frame::make(key, entry.label, entry.packed.bytes, entry.plain_size);
  const Buffer plain = Buffer::copy_of(entry.packed.bytes);
  if (entry.label.kind == vault::Kind::kPatches) {
    vault::move_bases(plain.span(), entry.label.fingerprints.size(),
                      [&](Extent base) { return spilled_.at(number_of(base)); });
  }
  const Buffer packed = page::compress(plain, page::Effort::kQuick);
  return vault::Frame::make(key, entry.label, packed.span(), plain.size());
}

}  // namespace gangway::dedup
