#include "disks/image.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <numeric>

#include "base/error.h"
#include "base/guarded_file.h"

namespace gangway::disks {
namespace {

constexpr int64_t kNanoseconds = 1'000'000'000;
constexpr uint64_t kBlockBytes = 512;  // the unit of st_blocks

struct stat status_of(const File& file, const Path& path) {
  struct stat status{};
  if (::fstat(file.descriptor(), &status) != 0) throw system_error("looking at " + path.string());
  return status;
}

int64_t modified_ns(const struct stat& status) {
  return status.st_mtim.tv_sec * kNanoseconds + status.st_mtim.tv_nsec;
}

proto::FileOwner owner_in(const struct stat& status) {
  proto::FileOwner owner;
  owner.set_user(status.st_uid);
  owner.set_group(status.st_gid);
  owner.set_mode(status.st_mode & 0777);
  return owner;
}

File require_regular_file(const Place& place) {
  File found = find_regular_file(place);
  if (!found) throw Error(Error::kConflict, "{:.200} is not a regular file", place.path.string());
  return found;
}

}  // namespace

// ---- Both ends

File find_regular_file(const Place& place) {
  File found(
      ::openat(place.directory->descriptor(), place.name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (!found && errno != ENOENT) throw system_error("opening " + place.path.string());
  return found && S_ISREG(status_of(found, place.path).st_mode) ? std::move(found) : File();
}

Image::Image(const File& found, Path path, int access)
    : path_(std::move(path)),
      file_(::open(name_of_open(found).c_str(), access | O_CLOEXEC), path_) {
  if (!file_) throw system_error("opening " + path_.string());
  ::fcntl(file_.descriptor(), F_SETFL, O_DIRECT);  // a file system that refuses it does so to QEMU
  disk_ = status().st_dev;
}

struct stat Image::status() const { return status_of(file_, path_); }

uint64_t Image::allocated_bytes() const { return status().st_blocks * kBlockBytes; }

// The kernel gives no lease on a file that any process has open or mapped for writing. Whoever
// opens it in that instant makes the kernel send a signal, so this names one that is ignored.
bool Image::is_open_for_writing() const {
  ::fcntl(file_.descriptor(), F_SETSIG, SIGURG);
  if (::fcntl(file_.descriptor(), F_SETLEASE, F_RDLCK) != 0) {
    if (errno == EAGAIN) return true;
    throw system_error("finding out whether a program writes to " + path_.string());
  }
  ::fcntl(file_.descriptor(), F_SETLEASE, F_UNLCK);
  return false;
}

Ranges Image::data_in(Range range) const {
  const auto seek = [&](uint64_t from, int what) {
    const off_t found = ::lseek(file_.descriptor(), from, what);
    if (found < 0 && errno != ENXIO)
      throw system_error("looking for the holes of " + path_.string());
    return found < 0 ? range.end * kChunkBytes : found;
  };
  Ranges found;
  while (range.first < range.end) {
    const uint64_t data = seek(range.first * kChunkBytes, SEEK_DATA);
    const uint64_t first = data / kChunkBytes;
    if (first >= range.end) break;
    range.first = std::clamp(chunks_for(seek(data, SEEK_HOLE)), first + 1, range.end);
    if (found.empty() || found.back().end != first) found.push_back({first, first});
    found.back().end = range.first;
  }
  return found;
}

void Image::read(std::span<const uint64_t> chunks, uint64_t size, MutableBytes into) const {
  for (size_t begin = 0, end = 1; begin < chunks.size(); begin = end++) {
    while (end < chunks.size() && chunks[end] == chunks[end - 1] + 1) ++end;
    const MutableBytes run = into.subspan(begin * kChunkBytes, (end - begin) * kChunkBytes);
    const uint64_t at = chunks[begin] * kChunkBytes;
    const ssize_t got = ::pread(file_.descriptor(), run.data(), run.size(), at);
    if (got < 0) throw system_error("reading " + path_.string());
    const uint64_t wanted = std::min<uint64_t>(run.size(), size - std::min(at, size));
    if (std::cmp_less(got, wanted) && at + got < file_.size())
      throw Error(Error::kFailed, "a part of {:.200} cannot be read", path_.string());
    std::ranges::fill(run.subspan(std::min<uint64_t>(got, wanted)), 0);
  }
}

// The start of an image has its tables, and all of a small one.
std::string Image::proof_of_content(uint64_t salt) const {
  constexpr uint64_t kAtStart = 64, kSamples = 128;
  const uint64_t size = file_.size(), end = chunks_for(size);
  std::vector<uint64_t> chunks(std::min(kAtStart, end));
  std::iota(chunks.begin(), chunks.end(), 0);
  for (uint64_t i = 0; end > kAtStart && i < kSamples; ++i)
    chunks.push_back(page::hash_text(std::to_string(i), salt) % end);
  const Buffer content(kPageSize + chunks.size() * kChunkBytes);
  std::ranges::fill(content.span().first(kPageSize), 0);
  store_at(content.data(), salt);
  read(chunks, size, content.span().subspan(kPageSize));
  return std::string(as_text(page::sha256(content.span()).bytes));
}

// ---- The source

Original::Original(const Place& place) : Image(require_regular_file(place), place.path, O_RDONLY) {
  file_.sync();  // so that its holes and its blocks are as they will stay
  const struct stat status = status_of(file_, path_);
  inode_ = status.st_ino;
  ctime_ = status.st_ctim;
  facts_.set_size(status.st_size);
  facts_.set_allocated_bytes(status.st_blocks * kBlockBytes);
  facts_.set_modified_ns(modified_ns(status));
  *facts_.mutable_owner() = owner_in(status);
  Path up = ".";
  for (Path at = path_.parent_path(); at.has_relative_path(); at = at.parent_path(), up /= "..") {
    struct stat directory{};
    if (::fstatat(place.directory->descriptor(), up.c_str(), &directory, 0) != 0)
      throw system_error("looking at " + at.string());
    *facts_.add_directories() = owner_in(directory);
  }
}

void Original::require_unchanged(const Place& place) const {
  if (is_open_for_writing())
    throw Error(Error::kConflict, "another program has {:.200} open for writing", path_.string());
  const auto status = place.status();
  if (!status || status->st_ino != inode_ || std::cmp_not_equal(status->st_size, facts_.size()) ||
      modified_ns(*status) != facts_.modified_ns()) {
    throw Error(Error::kConflict, "{:.200} was changed during its move", path_.string());
  }
}

void Original::require_untouched(const Place& place) const {
  require_unchanged(place);
  const timespec ctime = status_of(file_, path_).st_ctim;
  if (ctime.tv_sec != ctime_.tv_sec || ctime.tv_nsec != ctime_.tv_nsec)
    throw Error(Error::kConflict, "{:.200} was changed during its move", path_.string());
}

// ---- The destination

Copy::Copy(const File& hint, Path path, proto::FileFacts facts)
    : Image(hint, std::move(path), O_RDWR) {
  facts_ = std::move(facts);
  // An earlier daemon may have died before it could empty it. Not every file system heeds O_DIRECT.
  ::posix_fadvise(file_.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  resize(facts_.size());
  reserve(0, facts_.size());
}

// A small file has all its blocks by chance, and a file system may be unable to reserve any.
void Copy::reserve(uint64_t offset, uint64_t bytes) const {
  const uint64_t size = facts_.size();
  if (size <= kMiB || facts_.allocated_bytes() < size || offset >= size) return;
  const uint64_t length = std::min(bytes, size - offset);
  if (::fallocate(file_.descriptor(), FALLOC_FL_KEEP_SIZE, offset, length) != 0 &&
      errno != EOPNOTSUPP) {
    throw system_error("reserving the room for " + path_.string());
  }
}

void Copy::resize(uint64_t size) const {
  if (size > kLargestFile) throw Error(Error::kInvalid, "no file is so large");
  if (::ftruncate(file_.descriptor(), size) != 0)
    throw system_error("setting the size of " + path_.string());
}

void Copy::zero(uint64_t offset, uint64_t bytes) const {
  if (::fallocate(file_.descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes) !=
      0) {
    throw system_error("making a hole in " + path_.string());
  }
  reserve(offset, bytes);
}

void Copy::write(std::span<const Change> changes, uint64_t size) const {
  require_room(file_, std::min(changes.size() * kChunkBytes, missing_bytes()), path_);
  struct Run {
    uint64_t at, bytes;
    const uint8_t* from;  // null for zeros
  };
  std::vector<Run> runs;
  for (const Change& change : changes) {
    for (size_t i = 0; i < kBlocksInChunk; ++i) {
      const uint64_t at = change.chunk * kChunkBytes + i * kPageSize;
      if (change.before[i] == change.after[i] || at >= size) continue;
      const uint8_t* from = change.after[i].is_zero() ? nullptr : &change.bytes[i * kPageSize];
      const auto continues = [&](const Run& run) {
        return at == run.at + run.bytes &&
               from == (run.from != nullptr ? run.from + run.bytes : nullptr);
      };
      if (runs.empty() || !continues(runs.back())) runs.push_back({at, 0, from});
      runs.back().bytes += kPageSize;
    }
  }
  for (const Run& run : runs) {
    const uint64_t at = run.at, bytes = run.bytes;
    const uint8_t* from = run.from;
    if (from == nullptr) {
      zero(at, bytes);
      continue;
    }
    empty_if_it_fails([&] { file_.write_at(at, {from, bytes}); });
    if (at + bytes > size) resize(size);
  }
}

void Copy::sync() const {
  empty_if_it_fails([this] { file_.sync(); });
}

void Copy::empty_if_it_fails(const std::function<void()>& step) const try {
  step();
} catch (const Error&) {
  std::ignore = ::ftruncate(file_.descriptor(), 0);
  throw;
}

uint64_t Copy::missing_bytes() const {
  return facts_.allocated_bytes() - std::min(allocated_bytes(), facts_.allocated_bytes());
}

void Copy::take_owner_and_time() const {
  const proto::FileOwner& owner = facts_.owner();
  const int64_t modified = std::max<int64_t>(facts_.modified_ns(), 0);
  const timespec times[] = {{0, UTIME_OMIT}, {modified / kNanoseconds, modified % kNanoseconds}};
  if (::fchown(file_.descriptor(), owner.user(), owner.group()) != 0 ||
      ::fchmod(file_.descriptor(), owner.mode() & 0777) != 0 ||
      ::futimens(file_.descriptor(), times) != 0) {
    throw system_error("setting the owner of " + path_.string());
  }
  empty_if_it_fails([this] { sync_whole(file_, path_); });
}

}  // namespace gangway::disks
