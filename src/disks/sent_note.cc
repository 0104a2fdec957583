#include "disks/sent_note.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/error.h"
#include "base/units.h"

namespace gangway::disks {
namespace {

struct Header {
  uint64_t version = 1;
  uint64_t file_size = 0;
  uint64_t is_qcow2 = 0;
};

constexpr uint64_t kChunksAtOnce = 8192;
// libvirt keeps its records of running domains on the same tmpfs.
constexpr uint64_t kRoomForOthers = 16 * kMiB;

constexpr uint64_t place_of(uint64_t chunk) { return sizeof(Header) + chunk * sizeof(uint64_t); }

uint64_t entry_of(const page::Digest& digest) { return load<uint64_t>(digest.bytes.data()); }

page::Digest digest_of(uint64_t entry) {
  page::Digest digest;
  std::memcpy(digest.bytes.data(), &entry, sizeof entry);
  return digest;
}

void require_room(const File& file) {
  struct statvfs disk{};
  if (::fstatvfs(file.descriptor(), &disk) != 0) throw system_error("looking at run_dir");
  if (disk.f_blocks != 0 && disk.f_bavail * disk.f_frsize < kRoomForOthers)
    throw Error(Error::kNoRoom, "run_dir is almost full");
}

}  // namespace

void SentNote::update(const ChunkTable& sent, const Ranges& changed, uint64_t file_size) {
  if (has_failed_) return;
  try {
    write(sent, changed, file_size);
  } catch (const Error& error) {
    has_failed_ = true;
    ::unlink(path_.c_str());
    file_ = File();
    spdlog::warn("if this daemon restarts, it cannot check a moving disk: {}", error.what());
  }
}

void SentNote::write(const ChunkTable& sent, const Ranges& changed, uint64_t file_size) {
  if (!file_) file_ = File::open(path_, O_WRONLY | O_CREAT | O_TRUNC);
  std::vector<uint64_t> entries;
  uint64_t unchecked = kChunksAtOnce;  // written since the last look at the room
  for (const auto& [first, end] : changed) {
    for (uint64_t chunk = first; chunk < end; chunk += entries.size()) {
      entries.resize(std::min(end - chunk, kChunksAtOnce));
      for (size_t i = 0; i < entries.size(); ++i) entries[i] = entry_of(sent.at(chunk + i));
      unchecked += entries.size() + kPageSize / sizeof(uint64_t);  // it may take a new page
      if (unchecked > kChunksAtOnce) {
        require_room(file_);
        unchecked = 0;
      }
      file_.write_at(place_of(chunk), {reinterpret_cast<const uint8_t*>(entries.data()),
                                       entries.size() * sizeof(uint64_t)});
    }
  }
  Header header{.file_size = file_size, .is_qcow2 = is_qcow2_};
  file_.write_at(0, bytes_of(header));
}

SentNote::Content SentNote::read(const Path& path) {
  const File file = File::open(path, O_RDONLY);
  Header header;
  if (file.read_at(0, {reinterpret_cast<uint8_t*>(&header), sizeof header}) != sizeof header ||
      header.version != Header().version) {
    throw Error(Error::kCorrupt, "{} is no note of a disk", path.string());
  }
  Content content{.file_size = header.file_size, .is_qcow2 = header.is_qcow2 != 0};
  std::vector<uint64_t> entries(kChunksAtOnce);
  const MutableBytes bytes{reinterpret_cast<uint8_t*>(entries.data()),
                           entries.size() * sizeof(uint64_t)};
  for (uint64_t chunk = 0;; chunk += entries.size()) {
    const size_t count = file.read_at(place_of(chunk), bytes) / sizeof(uint64_t);
    for (size_t i = 0; i < count; ++i) content.table.set(chunk + i, digest_of(entries[i]));
    if (count < entries.size()) return content;
  }
}

void SentNote::shorten(ChunkTable& table) {
  for (const auto& [first, end] : table.nonzero_in({0, UINT64_MAX})) {
    for (uint64_t chunk = first; chunk < end; ++chunk)
      table.set(chunk, digest_of(entry_of(table.at(chunk))));
  }
}

}  // namespace gangway::disks
