#include "vault/log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/memory_limit.h"

namespace gangway::vault {
namespace {

constexpr size_t kMaxQueued = 16 * kMiB;
// Even a short write costs a thread's wake-up and an interrupt. So frames are batched, unless
// somebody waits for them (journal/transfer.md).
constexpr size_t kMinWrite = 2 * kMiB;
constexpr Duration kMaxWriteDelay = 50ms;
constexpr size_t kMaxWriteBytes = 8 * kMiB;
constexpr size_t kMaxWriteBytesInRecovery = kMiB;  // of other logs
constexpr size_t kMaxFramesInWrite = 256;
// A slow disk gets shorter writes, since one that took 10 s would count as a hang.
constexpr Duration kLongestWrite = 2500ms;
// A frame's size tells where the next begins, so one search has one read in flight. The file is
// therefore cut into segments, and several are searched at once (journal/vault-care.md).
constexpr uint64_t kListingSegment = 64 * kMiB;
constexpr size_t kSegmentsAtOnce = 16;
// A segment can take minutes on a sound disk, and one call that long would count as a hang.
constexpr Duration kListingStep = 100ms;
constexpr Duration kRetryDelay = 500ms;

}  // namespace

void Log::set_key(const std::string& secret) {
  if (secret == secret_) return;
  key_.cipher = Cipher::fastest(secret);
  secret_ = secret;
}

Task<std::shared_ptr<LogFile>> Log::open(Mode mode) {
  const auto suits = [&] { return file_ && (mode == Mode::kExisting || file_->is_writable()); };
  if (suits()) co_return file_;
  const Semaphore::Permit permit = co_await opening_.acquire();
  if (suits()) co_return file_;
  if (removed_) throw Error(*failure_);
  std::shared_ptr<LogFile> file;
  bool is_same = true;
  co_await disk_->run(mode == Mode::kExisting ? Disk::kRead : Disk::kWrite, [&, old = file_] {
    if (old) is_same = old->is_in_place();
    file = std::make_shared<LogFile>(path_, mode);
  });
  if (!is_same) forget_file();
  co_return file_ = file;
}

Task<std::shared_ptr<LogFile>> Log::open_to_read() {
  const auto open_alone = [self = shared_from_this()]() -> Task<> {
    co_await self->open(Mode::kExisting);
  };
  while (!file_) {
    const auto error = co_await try_await(disk_->unless_hung(Disk::kRead, open_alone));
    if (!error) continue;
    throw Error(error->kind() == Error::kNotFound ? Error::kCorrupt : error->kind(), "{}",
                error->what());
  }
  co_return file_;
}

Task<> Log::check_file() {
  const auto file = file_;
  const auto is_in_place = [file] { return file->is_in_place(); };
  if (!file || co_await disk_->get(Disk::kRead, is_in_place)) co_return;
  if (file_ == file && !removed_) forget_file();
}

void Log::forget_file() {
  spdlog::error("{} has been removed or replaced; its frames are fetched again", path_.string());
  file_ = nullptr;
  is_listed_ = false;
  for (const auto* frames : {&put_, &unsynced_, &doubted_}) {
    lost_.insert(frames->begin(), frames->end());
  }
  ++disk_->losses;
}

void Log::put(Extent extent, Frame frame) {
  check_on_loop();
  if (removed_) return;
  put_.insert(extent);
  occupy(extent);
  queued_bytes_ += frame.bytes().size();
  queue_.push_back({extent, std::move(frame), frames_put_++});
  if (!std::exchange(writing_, true)) {
    spawn("writing the vault", [self = shared_from_this()] { return self->write_queue(); });
  }
  if (is_write_due()) write_due_.notify();
}

Task<bool> Log::put_if_vacant(Extent extent, Frame frame) {
  const Semaphore::Permit permit = co_await vacating_.acquire();
  if (!is_listed_) co_await list_occupied();
  while (const std::optional<Extent> occupant = occupant_of(extent)) {
    const auto failure = co_await try_await(read(*occupant));
    if (!failure) {
      if (*occupant == extent) put_.insert(extent);
      co_return *occupant == extent;
    }
    // A frame that only cannot be read may be sound. Nothing but its own repair may replace it.
    if (failure->kind() != Error::kCorrupt && *occupant != extent) throw Error(*failure);
    occupied_.erase(*occupant);
  }
  put(extent, std::move(frame));
  co_return true;
}

Task<> Log::list_occupied() {
  const auto list_alone = [self = shared_from_this()] {
    return self->list([self](Extent at, const Frame::Label&) { self->occupy(at); });
  };
  try {
    co_await disk_->unless_hung(Disk::kRead, list_alone);
  } catch (const Error& error) {
    disk_->note_error(error);
    if (error.kind() != Error::kCorrupt) throw;  // a new log has no file
  }
  is_listed_ = true;
}

void Log::occupy(Extent extent) {
  occupied_.insert(extent);
  longest_ = std::max(longest_, extent.size());
}

// The nearest will not do: it may be out of date, and lie within a longer frame that is sound.
std::optional<Extent> Log::occupant_of(Extent extent) const {
  auto each = std::reverse_iterator(occupied_.lower_bound(Extent::at(extent.end(), 0)));
  for (; each != occupied_.rend() && each->offset() + longest_ > extent.offset(); ++each) {
    if (each->end() > extent.offset()) return *each;
  }
  return std::nullopt;
}

bool Log::is_write_due() const {
  return queue_.empty() || queued_bytes_ >= kMinWrite || queue_.front().number < frames_awaited_;
}

bool Log::has_recovery_queued() const {
  return !queue_.empty() && queue_.front().number < frames_of_recovery_;
}

bool Log::must_give_way() const {
  return disk_->is_recovering() && !has_recovery_queued() && pauses_waiting_ == 0;
}

Task<> Log::write_queue() {
  while (!queue_.empty() && !removed_) {
    co_await write_due_.until([&] { return is_write_due(); }, now() + kMaxWriteDelay);
    if (must_give_way()) co_await disk_->give_way_to_recoveries();
    const std::optional<Error> failure = co_await write_some();
    if (removed_) break;
    failure_ = failure;
    progress_.notify();
    if (failure) co_await sleep(kRetryDelay);
  }
  queue_.clear();
  writing_ = false;
}

// Writes the frames at the front of the queue. A mirror gets them a little out of order.
Task<std::optional<Error>> Log::write_some() {
  const Semaphore::Permit permit = co_await changing_.acquire();
  if (queue_.empty() || removed_) co_return std::nullopt;
  std::vector<LogFile::Piece> pieces;
  size_t bytes = 0;
  const size_t most =
      std::min(write_limit_, must_give_way() ? kMaxWriteBytesInRecovery : kMaxWriteBytes);
  for (const Write& next : queue_) {
    if (bytes >= most || pieces.size() == kMaxFramesInWrite) break;
    // Of two for one place, the later must be written last.
    const auto place = std::ranges::upper_bound(pieces, next.extent, {}, &LogFile::Piece::extent);
    pieces.insert(place, {next.extent, next.frame.bytes()});
    bytes += next.extent.size();
  }
  Task<> writing = has_recovery_queued() && !failure_
                       ? disk_->write_for_recovery(write(pieces), bytes)
                       : write(pieces);
  const Time began = now();
  if (auto failure = co_await try_await(std::move(writing))) co_return failure;
  write_limit_ = 1 + bytes * kLongestWrite / std::max<Duration>(now() - began, 1us);
  queue_.erase(queue_.begin(), queue_.begin() + pieces.size());
  queued_bytes_ -= bytes;
  written_at_ = now();
  disk_->bytes_written += bytes;
  co_return std::nullopt;
}

Task<> Log::write(std::span<const LogFile::Piece> pieces) {
  const auto file = co_await open(Mode::kToWrite);
  co_await disk_->run(Disk::kWrite, [&] { file->write(pieces, allocates_ahead_); });
  if (file != file_) throw Error(Error::kConflict, "{} was replaced meanwhile", path_.string());
  for (const LogFile::Piece& piece : pieces) {
    unsynced_.insert(piece.extent);
    lost_.erase(piece.extent);
  }
}

Task<> Log::wait_for_capacity(uint64_t extra_bytes) {
  const auto has_room = [&] {
    return is_refusing() || queued_bytes_ <= queue_limit(kMaxQueued) + extra_bytes;
  };
  pauses_waiting_ += extra_bytes > 0;
  const auto error = co_await try_await(disk_->await(Disk::kWrite, progress_, has_room));
  pauses_waiting_ -= extra_bytes > 0;
  if (error) throw Error(*error);
  check_writable();
}

void Log::check_writable() const {
  if (failure_) throw Error(*failure_);
  if (sync_failure_) throw Error(*sync_failure_);
  disk_->check_not_hung(Disk::kWrite);
}

bool Log::has_capacity() const { return queued_bytes_ <= queue_limit(kMaxQueued); }

Task<> Log::flushed() {
  const uint64_t frames = frames_awaited_ = frames_put_;
  write_due_.notify();
  co_await disk_->await(Disk::kWrite, progress_, [&] {
    return is_refusing() || queue_.empty() || queue_.front().number >= frames;
  });
  check_writable();
}

Task<> Log::sync() {
  co_await flushed();
  co_await sync_written();
  if (!lost_.empty() || !doubted_.empty()) {
    throw Error(Error::kFailed, "the disk lost frames of log {:016x}", id());
  }
}

Task<> Log::sync(const std::set<Extent>& frames) {
  const auto is_meant = [&](const Write& write) { return frames.contains(write.extent); };
  if (std::ranges::any_of(queue_, is_meant)) co_await flushed();
  co_await sync_written();
  const auto is_needed = [&](Extent frame) { return frames.contains(frame); };
  if (std::ranges::any_of(lost_, is_needed) || std::ranges::any_of(doubted_, is_needed)) {
    throw Error(Error::kFailed, "the disk lost frames of log {:016x}", id());
  }
}

bool Log::has_unsynced(const std::set<Extent>& frames) const {
  const auto is_meant = [&](Extent frame) { return frames.contains(frame); };
  return std::ranges::any_of(queue_, is_meant, &Write::extent) ||
         std::ranges::any_of(unsynced_, is_meant) || std::ranges::any_of(doubted_, is_meant) ||
         std::ranges::any_of(lost_, is_meant);
}

Task<> Log::sync_written() {
  return disk_->unless_hung(Disk::kWrite, [self = shared_from_this()] { return self->sync_now(); });
}

// One at a time, since the kernel reports a failed write to only one of the syncs that overlap.
Task<> Log::sync_now() {
  const uint64_t asked_at = syncs_begun_;
  const Semaphore::Permit permit = co_await syncing_.acquire();
  if (removed_) throw Error(*failure_);
  // One that began after this call has done for both.
  if (last_good_sync_ > asked_at && doubted_.empty()) co_return;
  const uint64_t number = ++syncs_begun_;
  std::set<Extent> covered;
  const auto sync_file = [&]() -> Task<> {
    if (!doubted_.empty()) co_await write_doubted_again();
    if (!file_) co_await try_await(open(Mode::kExisting));  // the disk may be read-only
    const auto file = co_await open(file_ ? Mode::kExisting : Mode::kToWrite);
    covered = std::exchange(unsynced_, {});
    bool is_in_place = false;
    co_await disk_->run(Disk::kWrite, [&] {
      file->sync();
      is_in_place = file->is_in_place();
    });
    if (!is_in_place && file_ == file && !removed_) forget_file();
    if (file_ != file) throw Error(Error::kFailed, "{} was replaced meanwhile", path_.string());
  };
  const std::optional<Error> failure = co_await try_await(sync_file());
  if (removed_) throw Error(*failure_);
  const bool had_failed = std::exchange(sync_failure_, failure).has_value();
  progress_.notify();
  if (!failure) {
    last_good_sync_ = number;
    co_return;
  }
  // The kernel may have dropped what it held, and a second sync would succeed without it.
  doubted_.merge(covered);
  doubted_.merge(unsynced_);
  if (!had_failed) {
    spawn("syncing the vault", [self = shared_from_this()]() -> Task<> {
      do co_await sleep(kRetryDelay);
      while (self->sync_failure_ && !self->removed_ && co_await try_await(self->sync_now()));
    });
  }
  throw Error(*failure);
}

// A frame that can still be read may be only in the kernel's cache. The others are lost.
Task<> Log::write_doubted_again() {
  while (!doubted_.empty() && !removed_) {
    const Semaphore::Permit permit = co_await changing_.acquire();
    if (doubted_.empty()) break;
    const Extent extent = *doubted_.begin();
    std::optional<Frame> frame;
    co_await try_await(read(extent), frame);
    if (frame) {
      const LogFile::Piece piece{extent, frame->bytes()};
      co_await write({&piece, 1});
    } else {
      disk_->check_not_hung(Disk::kRead);
      lost_.insert(extent);
      ++disk_->losses;
    }
    doubted_.erase(extent);
  }
}

const Frame* Log::find_queued(Extent extent) const {
  const auto queued = std::ranges::find(queue_, extent, &Write::extent);
  return queued == queue_.end() ? nullptr : &queued->frame;
}

Task<Frame> Log::read(Extent extent) {
  if (const Frame* queued = find_queued(extent)) co_return *queued;
  const auto file = co_await open_to_read();
  const auto work = [file, extent, key = key_] { return Frame::check(key, file->read(extent)); };
  const Frame frame = co_await disk_->get(Disk::kRead, work);
  // It is there after all, but no sync has vouched for it yet.
  if (file == file_ && lost_.erase(extent) != 0) doubted_.insert(extent);
  co_return frame;
}

Task<Frame::Contents> Log::unpack(Extent extent, Priority priority) {
  if (const Frame* queued = find_queued(extent)) {
    // A mirror reads 100 records a second. They are not compressed, and cost less than a job does.
    constexpr size_t kMaxReadAtOnce = 128 * kKiB;
    const Frame frame = *queued;
    if (frame.kind() == Kind::kRecord && frame.bytes().size() <= kMaxReadAtOnce)
      co_return frame.unpack();
    co_return co_await compute().run([&] { return frame.unpack(); }, priority);
  }
  const auto file = co_await open_to_read();
  const auto work = [file, extent, key = key_] { return Frame::unpack(key, file->read(extent)); };
  co_return co_await disk_->get(Disk::kRead, work, priority);
}

Task<Buffer> Log::read_unchecked(Extent extent) {
  if (const Frame* queued = find_queued(extent)) co_return queued->bytes();
  const auto file = co_await open_to_read();
  const auto work = [file, extent] { return file->read(extent); };
  Buffer bytes = co_await disk_->get(Disk::kRead, work);
  if (Frame::has_magic(bytes.span())) co_return bytes;
  throw Error(Error::kCorrupt, "a frame of log {:016x} is missing or damaged", id());
}

Task<> Log::list(std::function<void(Extent, const Frame::Label&)> visit) {
  const auto file = co_await open_to_read();
  const LogKey key = key_;
  const size_t segments = (file->size() + kListingSegment - 1) / kListingSegment;
  Semaphore visiting;
  co_await for_each_index(segments, kSegmentsAtOnce, [&](size_t i) -> Task<> {
    LogFile::Search search{.offset = off_t(i * kListingSegment),
                           .end = off_t((i + 1) * kListingSegment)};
    const auto step = [&] { file->find_frames(key, search, now() + kListingStep); };
    while (!search.is_over()) co_await disk_->run(Disk::kRead, step);
    // One segment for each turn of the loop, which has moves to serve too.
    const Semaphore::Permit turn = co_await visiting.acquire();
    for (const auto& [extent, label] : search.found) visit(extent, label);
    co_await sleep(1ms);
  });
}

Task<> Log::keep_only(std::set<Extent> needed) {
  put_.clear();
  const Semaphore::Permit permit = co_await changing_.acquire();
  for (auto* frames : {&unsynced_, &doubted_, &lost_}) {
    std::erase_if(*frames, [&](Extent frame) { return !needed.contains(frame); });
  }
  std::erase_if(queue_, [&](const Write& write) {
    if (needed.contains(write.extent)) return false;
    queued_bytes_ -= write.extent.size();
    return true;
  });
  if (queue_.empty() && !removed_) failure_.reset();
  progress_.notify();
  const auto file = co_await open(Mode::kExisting);
  co_await disk_threads().run([&] { file->punch_all_but(needed); });
}

Task<> Log::remove() {
  failure_ = Error(Error::kNotFound, "log {:016x} has been reclaimed", id());
  removed_ = true;
  put_.clear();
  progress_.notify();
  const Semaphore::Permit changing = co_await changing_.acquire();
  const Semaphore::Permit opening = co_await opening_.acquire();
  co_await disk_threads().run([&] {
    std::error_code failure;
    // A removed file keeps its space for as long as some reader has this object.
    if (file_) std::filesystem::resize_file(path_, 0, failure);
    std::filesystem::remove(path_, failure);
    if (failure) throw Error(Error::kFailed, "removing {}: {}", path_.string(), failure.message());
  });
}

}  // namespace gangway::vault
