#include "vault/log_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"

namespace gangway::vault {
namespace {

// A search passes over a few bad sectors, as over other damage. More mean that the disk is dead.
constexpr int kMaxUnreadableBlocks = 16;

}  // namespace

LogFile::LogFile(Path path, Mode mode) : path_(std::move(path)) {
  try {
    file_ = File::open(path_, O_RDWR | (mode == Mode::kToWrite ? O_CREAT : 0));
  } catch (const Error&) {
    if (mode == Mode::kToWrite) throw;
    // After an error a file system usually turns read-only. Its replicas may well be whole.
    file_ = File::open(path_, O_RDONLY);
    writable_ = false;
  }
  // Direct I/O keeps the log out of the memory that guests need, and leaves a sync little to do.
  fcntl(file_.descriptor(), F_SETFL, O_DIRECT);  // not every file system has it
}

bool LogFile::is_in_place() const {
  struct stat opened{};
  struct stat named{};
  if (fstat(file_.descriptor(), &opened) == 0 && stat(path_.c_str(), &named) == 0) {
    return opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
  }
  if (errno == ENOENT) return false;
  throw system_error("looking for " + path_.string());
}

Buffer LogFile::read(Extent extent) const {
  const Buffer bytes(std::min(extent.size(), kMaxFrameBytes));
  return bytes.slice(0, file_.read_at(extent.offset(), bytes.span()));
}

// No other block can pass for a frame's first, since a label is authenticated.
void LogFile::find_frames(const LogKey& key, Search& search, Time until) const {
  const Buffer block(kBlockSize);
  do {
    size_t size = 0;
    try {
      size = file_.read_at(search.offset, block.span());
    } catch (const Error&) {
      if (++search.unreadable > kMaxUnreadableBlocks) throw;
    }
    if (auto label = Frame::read_label(key, block.span().first(size))) {
      const Extent extent = Extent::at(search.offset, label->size);
      search.found.emplace_back(extent, std::move(*label));
      search.offset = extent.end();
    } else {
      const off_t data = lseek(file_.descriptor(), search.offset + kBlockSize, SEEK_DATA);
      search.offset = data < 0 ? search.end : data - data % kBlockSize;
    }
  } while (!search.is_over() && now() < until);
}

void LogFile::write(std::span<const Piece> pieces, bool allocates_ahead) {
  for (auto first = pieces.begin(), last = first; first != pieces.end(); first = last) {
    last = first + 1;
    while (last != pieces.end() && last->extent.offset() == last[-1].extent.end()) ++last;
    write_run({first, last}, allocates_ahead);
  }
}

void LogFile::write_run(std::span<const Piece> pieces, bool allocates_ahead) {
  const uint64_t begin = pieces.front().extent.offset();
  const uint64_t end = pieces.back().extent.end();
  if (allocates_ahead && end > allocated_ && begin <= allocated_) {
    // Appending to space that is already the file's spares each sync a change of its size.
    allocated_ = end + std::clamp(end / 4, kMiB, 64 * kMiB) / kBlockSize * kBlockSize;
    fallocate(file_.descriptor(), 0, begin, allocated_ - begin);
  }
  std::vector<iovec> parts;
  parts.reserve(pieces.size());
  for (const Piece& each : pieces) parts.push_back({each.bytes.data(), each.extent.size()});
  if (pwritev(file_.descriptor(), parts.data(), parts.size(), begin) ==
      static_cast<ssize_t>(end - begin)) {
    return;
  }
  for (const Piece& each : pieces) file_.write_at(each.extent.offset(), each.bytes.span());
}

void LogFile::sync() {
  if (!has_synced_) sync_directory(path_.parent_path());
  file_.sync();
  has_synced_ = true;
}

bool LogFile::try_punch(uint64_t offset, uint64_t size) const {
  constexpr int kPunch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  return fallocate(file_.descriptor(), kPunch, offset, size) == 0;
}

void LogFile::punch(std::span<const Extent> frames) const {
  for (const Extent frame : frames) {
    if (!try_punch(frame.offset(), frame.size()))
      throw system_error("punching a hole in " + path_.string());
  }
}

void LogFile::punch_all_but(const std::set<Extent>& needed) const {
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
    if (!try_punch(offset, size) && errno != EOPNOTSUPP) {
      failure = system_error("punching a hole in " + path_.string());
    }
  }
  if (failure) throw Error(*failure);
}

}  // namespace gangway::vault
