#include "vault/log.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

#include "base/pool.h"
#include "proto/vault.pb.h"

namespace gangway::vault {
namespace {

constexpr size_t kMostQueued = 16 * kMiB;
constexpr size_t kLargestWrite = 8 * kMiB;
constexpr size_t kMostFramesInWrite = 256;

// Direct I/O keeps the log out of the memory that guests need, and leaves a sync little to do.
File open_log(const Path& path, bool create) {
  File file = File::open(path, O_RDWR | (create ? O_CREAT : 0));
  fcntl(file.descriptor(), F_SETFL, O_DIRECT);  // not every file system has it
  sync_directory(path.parent_path());
  return file;
}

}  // namespace

Task<> Log::open(bool create) {
  if (file_) co_return;
  const Gate::Pass pass = co_await opening_.enter();
  if (!file_) file_ = co_await blocking().run([&] { return open_log(path_, create); });
}

void Log::put(Extent extent, Frame frame) {
  if (broken_) return;
  put_.insert(extent);
  queued_bytes_ += frame.bytes().size();
  queue_.emplace_back(extent, std::move(frame));
  if (queue_.size() == 1) {
    spawn("writing the vault", [self = shared_from_this()] { return self->write_queue(); });
  }
}

Task<> Log::write_queue() {
  while (!queue_.empty() && !broken_) {
    std::vector<Write> writes;
    size_t bytes = 0;
    for (const Write& next : queue_) {
      if (!writes.empty() && (next.first.offset() != writes.back().first.end() ||
                              bytes >= kLargestWrite || writes.size() == kMostFramesInWrite)) {
        break;
      }
      writes.push_back(next);
      bytes += next.first.size();
    }
    auto failure = co_await attempt(open(true));
    if (!failure) failure = co_await attempt(blocking().run([&] { write(writes); }));
    if (broken_) break;
    failure_ = failure;
    if (!failure) {
      queue_.erase(queue_.begin(), queue_.begin() + writes.size());
      queued_bytes_ -= bytes;
      frames_written_ += writes.size();
    }
    progress_.notify();
    if (failure) co_await sleep(500ms);
  }
  queue_.clear();
}

void Log::write(const std::vector<Write>& writes) {
  const uint64_t begin = writes.front().first.offset();
  const uint64_t end = writes.back().first.end();
  if (end > allocated_ && begin <= allocated_) {
    // Appending to space that is already the file's spares each sync a change of its size.
    allocated_ = end + std::clamp(end / 4, kMiB, 64 * kMiB) / kBlockSize * kBlockSize;
    fallocate(file_.descriptor(), 0, begin, allocated_ - begin);
  }
  std::vector<iovec> parts;
  parts.reserve(writes.size());
  for (const auto& [extent, frame] : writes) parts.push_back({frame.bytes().data(), extent.size()});
  if (pwritev(file_.descriptor(), parts.data(), parts.size(), begin) ==
      static_cast<ssize_t>(end - begin)) {
    return;
  }
  for (const auto& [extent, frame] : writes) file_.write_at(extent.offset(), frame.bytes().span());
}

Task<> Log::room() {
  co_await progress_.until([&] { return failure_ || queued_bytes_ <= kMostQueued; });
  if (failure_) throw Error(*failure_);
}

Task<> Log::flushed(uint64_t frames) {
  co_await progress_.until([&] { return failure_ || frames_written_ >= frames; });
  if (failure_) throw Error(*failure_);
}

Task<> Log::sync() {
  co_await flushed(frames_written_ + queue_.size());
  co_await open(true);
  // After a failed sync the kernel may have dropped what it held, and a second would succeed.
  if (auto failure = co_await attempt(blocking().run([&] { file_.sync(); }, Priority::kUrgent))) {
    failure_ = std::move(failure);
    broken_ = true;
    progress_.notify();
  }
  if (broken_) throw Error(*failure_);
}

Frame Log::read_now(Extent extent) const {
  try {
    const Buffer bytes(std::min(extent.size(), kLargestFrame));
    return Frame::check(id_, bytes.slice(0, file_.read_at(extent.offset(), bytes.span())));
  } catch (const Error& error) {
    throw Error(Error::kCorrupt, "{}", error.what());
  }
}

Task<Frame> Log::read(Extent extent) {
  const auto queued = std::ranges::find(queue_, extent, &Write::first);
  if (queued != queue_.end()) co_return queued->second;
  if (const auto error = co_await attempt(open(false)))
    throw Error(Error::kCorrupt, "{}", error->what());
  co_return co_await blocking().run([&] { return read_now(extent); });
}

Task<Frame::Contents> Log::unpack(Extent extent, Priority priority) {
  if (file_ && std::ranges::count(queue_, extent, &Write::first) == 0) {
    co_return co_await blocking().run([&] { return read_now(extent).unpack(); }, priority);
  }
  const Frame frame = co_await read(extent);
  co_return co_await compute().run([&] { return frame.unpack(); }, priority);
}

Task<std::vector<std::pair<Extent, Frame::Label>>> Log::list() {
  co_await open(false);
  co_return co_await blocking().run([&] {
    std::vector<std::pair<Extent, Frame::Label>> found;
    const Buffer block(kBlockSize);
    for (off_t offset = 0; (offset = lseek(file_.descriptor(), offset, SEEK_DATA)) >= 0;) {
      offset -= offset % kBlockSize;
      const size_t size = file_.read_at(offset, block.span());
      const auto label = Frame::read_label(id_, block.span().first(size));
      if (label) found.emplace_back(Extent::at(offset, label->size), *label);
      offset += label ? label->size : kBlockSize;
    }
    return found;
  });
}

void Log::add_twin(const net::ConnectionPtr& twin) {
  std::erase_if(twins_, [&](const auto& known) { return known.expired() || known.lock() == twin; });
  twins_.push_back(twin);
}

std::vector<net::ConnectionPtr> Log::open_twins() const {
  std::vector<net::ConnectionPtr> open;
  for (const auto& known : twins_) {
    if (auto twin = known.lock(); twin && twin->is_open()) open.push_back(std::move(twin));
  }
  return open;
}

std::vector<Extent> Log::shared_with_twins() const {
  if (open_twins().empty()) return {};
  return {put_.begin(), put_.end()};
}

Task<> Log::mend_from_twins(Extent extent) {
  proto::GetFrame request;
  request.set_gang(gang_);
  request.set_log(id_);
  request.set_extent(extent.bits);
  for (const net::ConnectionPtr& twin : open_twins()) {
    const auto fetch = [&]() -> Task<> {
      const auto reply = co_await twin->call_with<proto::Done>(request, {});
      if (reply.payload.size() != extent.size()) throw Error(Error::kCorrupt, "another frame");
      co_await room();
      put(extent, Frame::check(id_, reply.payload));
    };
    if (!co_await attempt(fetch())) co_return;
  }
  put_.erase(extent);
  throw Error(Error::kCorrupt, "no other host could mend a frame of log {:016x}", id_);
}

Task<> Log::keep_only(std::set<Extent> needed) {
  put_.clear();
  co_await flushed(frames_written_ + queue_.size());
  co_await open(false);
  co_await blocking().run([&] {
    uint64_t kept_to = 0;
    for (const Extent extent : needed) {
      if (extent.offset() > kept_to) {
        fallocate(file_.descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kept_to,
                  extent.offset() - kept_to);
      }
      kept_to = std::max(kept_to, extent.end());
    }
    if (kept_to < file_.size() && ftruncate(file_.descriptor(), kept_to) != 0) {
      throw system_error("shortening " + path_.string());
    }
  });
}

Task<> Log::remove() {
  failure_ = Error(Error::kNotFound, "log {:016x} has been reclaimed", id_);
  broken_ = true;
  progress_.notify();
  const Gate::Pass pass = co_await opening_.enter();
  co_await blocking().run([&] { std::filesystem::remove(path_); });
}

}  // namespace gangway::vault
