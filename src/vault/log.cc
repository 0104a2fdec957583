#include "vault/log.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

namespace gangway::vault {
namespace {

constexpr size_t kMaxQueued = 16 * kMiB;
// Even a short write costs a thread's wake-up and an interrupt. So frames are batched, unless
// somebody waits for them (journal/transfer.md).
constexpr size_t kMinWrite = 2 * kMiB;
constexpr Duration kMaxWriteDelay = 50ms;
constexpr size_t kMaxWriteBytes = 8 * kMiB;
constexpr size_t kMaxFramesInWrite = 256;
// A frame's size tells where the next begins, so one search has one read in flight. The file is
// therefore cut into segments, and several are searched at once (journal/vault-care.md).
constexpr uint64_t kListingSegment = 64 * kMiB;
constexpr size_t kSegmentsAtOnce = 16;

// Direct I/O keeps the log out of the memory that guests need, and leaves a sync little to do.
File open_log(const Path& path, bool create) {
  File file = File::open(path, O_RDWR | (create ? O_CREAT : 0));
  fcntl(file.descriptor(), F_SETFL, O_DIRECT);  // not every file system has it
  return file;
}

// The frames that begin in [begin, end). No other block can pass for a frame's first, since a
// label is authenticated.
std::vector<std::pair<Extent, Frame::Label>> find_frames(const File& file, const LogKey& key,
                                                         off_t begin, off_t end) {
  std::vector<std::pair<Extent, Frame::Label>> found;
  const Buffer block(kBlockSize);
  for (off_t offset = begin; offset < end;) {
    const size_t size = file.read_at(offset, block.span());
    if (auto label = Frame::read_label(key, block.span().first(size))) {
      const Extent extent = Extent::at(offset, label->size);
      found.emplace_back(extent, std::move(*label));
      offset = extent.end();
    } else {
      offset = lseek(file.descriptor(), offset + kBlockSize, SEEK_DATA);
      if (offset < 0) break;
      offset -= offset % kBlockSize;
    }
  }
  return found;
}

}  // namespace

void Log::set_key(const std::string& secret) {
  if (secret == secret_) return;
  key_.cipher = Cipher::fastest(secret);
  secret_ = secret;
}

Task<> Log::open(bool create) {
  if (file_) co_return;
  const Semaphore::Permit permit = co_await opening_.acquire();
  if (!file_) file_ = co_await blocking().run([&] { return open_log(path_, create); });
}

void Log::put(Extent extent, Frame frame) {
  check_on_loop();
  if (broken_) return;
  put_.insert(extent);
  occupied_.insert(extent);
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
    if (!co_await try_await(read(*occupant))) {
      if (*occupant == extent) put_.insert(extent);
      co_return *occupant == extent;
    }
    occupied_.erase(*occupant);
  }
  put(extent, std::move(frame));
  co_return true;
}

Task<> Log::list_occupied() {
  try {
    co_await list([&](Extent extent, const Frame::Label&) { occupied_.insert(extent); });
  } catch (const Error& error) {
    if (error.kind() != Error::kNotFound) throw;  // as for a new log
  }
  is_listed_ = true;
}

std::optional<Extent> Log::occupant_of(Extent extent) const {
  const auto after = occupied_.lower_bound(Extent::at(extent.end(), 0));
  if (after == occupied_.begin() || std::prev(after)->end() <= extent.offset()) return std::nullopt;
  return *std::prev(after);
}

bool Log::is_write_due() const {
  return queue_.empty() || queued_bytes_ >= kMinWrite || queue_.front().number < frames_awaited_;
}

Task<> Log::write_queue() {
  while (!queue_.empty() && !broken_) {
    co_await write_due_.until([&] { return is_write_due(); }, now() + kMaxWriteDelay);
    const std::optional<Error> failure = co_await write_some();
    if (broken_) break;
    failure_ = failure;
    progress_.notify();
    if (failure) co_await sleep(500ms);
  }
  queue_.clear();
  writing_ = false;
}

// Writes the frames at the front of the queue. A mirror gets them a little out of order.
Task<std::optional<Error>> Log::write_some() {
  const Semaphore::Permit permit = co_await changing_.acquire();
  if (queue_.empty() || broken_) co_return std::nullopt;
  std::vector<Write> writes;
  size_t bytes = 0;
  for (const Write& next : queue_) {
    if (bytes >= kMaxWriteBytes || writes.size() == kMaxFramesInWrite) break;
    writes.push_back(next);
    bytes += next.extent.size();
  }
  std::ranges::sort(writes, {},
                    [](const Write& each) { return std::pair(each.extent, each.number); });
  const auto write_runs = [&] {
    for (auto first = writes.begin(), last = first; first != writes.end(); first = last) {
      last = first + 1;
      while (last != writes.end() && last->extent.offset() == last[-1].extent.end()) ++last;
      write({first, last});
    }
  };
  auto failure = co_await try_await(open(true));
  if (!failure) failure = co_await use_disk(write_runs);
  if (failure) co_return failure;
  queue_.erase(queue_.begin(), queue_.begin() + writes.size());
  queued_bytes_ -= bytes;
  written_at_ = now();
  activity_->bytes_written += bytes;
  co_return std::nullopt;
}

Task<std::optional<Error>> Log::use_disk(std::function<void()> work) {
  const auto entry = activity_->under_way.insert(now());
  auto failure = co_await try_await(blocking().run(std::move(work)));
  activity_->under_way.erase(entry);
  co_return failure;
}

void Log::write(std::span<const Write> writes) {
  const uint64_t begin = writes.front().extent.offset();
  const uint64_t end = writes.back().extent.end();
  if (end > allocated_ && begin <= allocated_) {
    // Appending to space that is already the file's spares each sync a change of its size.
    allocated_ = end + std::clamp(end / 4, kMiB, 64 * kMiB) / kBlockSize * kBlockSize;
    fallocate(file_.descriptor(), 0, begin, allocated_ - begin);
  }
  std::vector<iovec> parts;
  parts.reserve(writes.size());
  for (const Write& each : writes) parts.push_back({each.frame.bytes().data(), each.extent.size()});
  if (pwritev(file_.descriptor(), parts.data(), parts.size(), begin) ==
      static_cast<ssize_t>(end - begin)) {
    return;
  }
  for (const Write& each : writes) file_.write_at(each.extent.offset(), each.frame.bytes().span());
}

Task<> Log::wait_for_capacity(uint64_t extra_bytes) {
  co_await progress_.until([&] { return failure_ || queued_bytes_ <= kMaxQueued + extra_bytes; });
  check_writable();
}

void Log::check_writable() const {
  if (failure_) throw Error(*failure_);
}

bool Log::is_disk_full() const {
  return !broken_ && failure_ && failure_->kind() == Error::kNoRoom;
}

bool Log::has_capacity() const { return queued_bytes_ <= kMaxQueued; }

Task<> Log::flushed() {
  const uint64_t frames = frames_awaited_ = frames_put_;
  write_due_.notify();
  co_await progress_.until(
      [&] { return failure_ || queue_.empty() || queue_.front().number >= frames; });
  check_writable();
}

Task<> Log::sync() {
  co_await flushed();
  co_await sync_written();
}

Task<> Log::sync(const std::set<Extent>& frames) {
  const auto is_meant = [&](const Write& write) { return frames.contains(write.extent); };
  return broken_ || std::ranges::any_of(queue_, is_meant) ? sync() : sync_written();
}

Task<> Log::sync_written() {
  co_await open(true);
  // After a failed sync the kernel may have dropped what it held, and a second would succeed.
  const auto sync_now = [this, is_first = !has_synced_] {
    if (is_first) sync_directory(path_.parent_path());
    file_.sync();
  };
  if (auto failure = co_await use_disk(sync_now)) {
    failure_ = std::move(failure);
    broken_ = true;
    progress_.notify();
  }
  if (broken_) throw Error(*failure_);
  has_synced_ = true;
}

const Frame* Log::find_queued(Extent extent) const {
  const auto queued = std::ranges::find(queue_, extent, &Write::extent);
  return queued == queue_.end() ? nullptr : &queued->frame;
}

Task<> Log::open_to_read() {
  if (const auto error = co_await try_await(open(false))) {
    throw Error(Error::kCorrupt, "{}", error->what());
  }
}

Buffer Log::read_now(Extent extent) const {
  try {
    const Buffer bytes(std::min(extent.size(), kMaxFrameBytes));
    return bytes.slice(0, file_.read_at(extent.offset(), bytes.span()));
  } catch (const Error& error) {
    throw Error(Error::kCorrupt, "{}", error.what());
  }
}

Task<Frame> Log::read(Extent extent) {
  if (const Frame* queued = find_queued(extent)) co_return *queued;
  if (!file_) co_await open_to_read();
  const LogKey key = key_;
  co_return co_await blocking().run([&] { return Frame::check(key, read_now(extent)); });
}

Task<Frame::Contents> Log::unpack(Extent extent, Priority priority) {
  if (const Frame* queued = find_queued(extent)) {
    const Frame frame = *queued;
    co_return co_await compute().run([&] { return frame.unpack(); }, priority);
  }
  if (!file_) co_await open_to_read();
  const LogKey key = key_;
  co_return co_await blocking().run([&] { return Frame::unpack(key, read_now(extent)); }, priority);
}

Task<Buffer> Log::read_unchecked(Extent extent) {
  if (const Frame* queued = find_queued(extent)) co_return queued->bytes();
  if (!file_) co_await open_to_read();
  Buffer bytes = co_await blocking().run([&] { return read_now(extent); });
  if (Frame::has_magic(bytes.span())) co_return bytes;
  throw Error(Error::kCorrupt, "a frame of log {:016x} is missing or damaged", id());
}

Task<> Log::list(std::function<void(Extent, const Frame::Label&)> visit) {
  co_await open(false);
  const LogKey key = key_;
  const size_t segments = (file_.size() + kListingSegment - 1) / kListingSegment;
  Semaphore visiting;
  co_await for_each_index(segments, kSegmentsAtOnce, [&](size_t i) -> Task<> {
    const auto found = co_await blocking().run(
        [&] { return find_frames(file_, key, i * kListingSegment, (i + 1) * kListingSegment); });
    // One segment for each turn of the loop, which has moves to serve too.
    const Semaphore::Permit turn = co_await visiting.acquire();
    for (const auto& [extent, label] : found) visit(extent, label);
    co_await sleep(1ms);
  });
}

void Log::add_peer(const std::shared_ptr<Peer>& peer) {
  std::erase_if(peers_, [&](const auto& known) { return known.expired() || known.lock() == peer; });
  peers_.push_back(peer);
}

bool Log::is_peer(const std::string& host) const {
  return std::ranges::any_of(open_peers(), [&](auto& peer) { return peer->host() == host; });
}

std::vector<std::shared_ptr<Log::Peer>> Log::open_peers() const {
  std::vector<std::shared_ptr<Peer>> open;
  for (const auto& known : peers_) {
    if (auto peer = known.lock(); peer && peer->is_connected()) open.push_back(std::move(peer));
  }
  return open;
}

std::vector<Extent> Log::shared_with_peers() const {
  if (open_peers().empty()) return {};
  return {put_.begin(), put_.end()};
}

Task<> Log::repair_from_peers(Extent extent) {
  for (const std::shared_ptr<Peer>& peer : open_peers()) {
    const auto fetch = [&]() -> Task<> {
      const Buffer bytes = co_await peer->fetch(*this, extent);
      if (bytes.size() != extent.size()) throw Error(Error::kCorrupt, "another frame");
      co_await wait_for_capacity();
      co_await put_if_vacant(extent, Frame::check(key_, bytes));
    };
    if (!co_await try_await(fetch())) co_return;
  }
  put_.erase(extent);
  throw Error(Error::kCorrupt, "no other host could repair a frame of log {:016x}", id());
}

Task<> Log::keep_only(std::set<Extent> needed) {
  put_.clear();
  const Semaphore::Permit permit = co_await changing_.acquire();
  std::erase_if(queue_, [&](const Write& write) {
    if (needed.contains(write.extent)) return false;
    queued_bytes_ -= write.extent.size();
    return true;
  });
  if (queue_.empty() && !broken_) failure_.reset();
  progress_.notify();
  co_await open(false);
  co_await blocking().run([&] { punch_all_but(needed); });
}

void Log::punch_all_but(const std::set<Extent>& needed) const {
  std::vector<std::pair<uint64_t, uint64_t>> gaps;
  uint64_t kept_to = 0;
  for (const Extent extent : needed) {
    if (extent.offset() > kept_to) gaps.emplace_back(kept_to, extent.offset() - kept_to);
    kept_to = std::max(kept_to, extent.end());
  }
  // The end goes first, since a file system may need a free block to record a hole.
  if (kept_to < file_.size() && ftruncate(file_.descriptor(), kept_to) != 0) {
    throw system_error("shortening " + path_.string());
  }
  std::optional<Error> failure;
  for (const auto& [offset, size] : gaps) {
    constexpr int kPunch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    if (fallocate(file_.descriptor(), kPunch, offset, size) != 0 && errno != EOPNOTSUPP) {
      failure = system_error("punching a hole in " + path_.string());
    }
  }
  if (failure) throw Error(*failure);
}

Task<> Log::remove() {
  failure_ = Error(Error::kNotFound, "log {:016x} has been reclaimed", id());
  broken_ = true;
  put_.clear();
  progress_.notify();
  const Semaphore::Permit changing = co_await changing_.acquire();
  const Semaphore::Permit opening = co_await opening_.acquire();
  co_await blocking().run([&] {
    std::error_code failure;
    // A removed file keeps its space for as long as some reader has this object.
    if (file_) std::filesystem::resize_file(path_, 0, failure);
    std::filesystem::remove(path_, failure);
    if (failure) throw Error(Error::kFailed, "removing {}: {}", path_.string(), failure.message());
  });
}

}  // namespace gangway::vault
