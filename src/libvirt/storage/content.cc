#include "libvirt/storage/content.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <map>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "base/units.h"
#include "libvirt/storage/identity.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

constexpr size_t kMaxKept = 4096;
constexpr size_t kMaxReadings = 8;  // at once; storage that hangs keeps their threads
constexpr Duration kRetryDelay = 30s;

// It is never destroyed, since a reading may outlast main().
struct Digests {
  std::mutex mutex;
  std::map<std::string, std::string> known;  // by version of a file
  std::map<std::string, Time> failed;        // the same, and when
  std::map<FileId, int> being_read;          // and how many percent have been
};

Digests& all_digests() {
  static auto* digests = new Digests;
  return *digests;
}

std::string read_and_digest(const File& file, const auto& note_offset) {
  const Buffer block(4 * kMiB);
  std::array<page::Digest, 2> chain{};
  for (uint64_t at = 0, count = 0; (count = file.read_at(at, block.span())) > 0; at += count) {
    chain[1] = page::sha256(block.span().first(count));
    chain[0] = page::sha256({reinterpret_cast<const uint8_t*>(chain.data()), sizeof chain});
    note_offset(at);
  }
  return std::string(as_text(chain[0].bytes));
}

}  // namespace

std::string digest_of_content(const File& file) {
  return read_and_digest(file, [](uint64_t) {});
}

int percent_read(const Path& path) {
  const FileId inode = file_id(path).value_or(FileId());
  Digests& digests = all_digests();
  const std::lock_guard lock(digests.mutex);
  return digests.being_read.contains(inode) ? digests.being_read[inode] : 0;
}

std::optional<std::string> poll_digest(const Path& path) {
  Digests& digests = all_digests();
  File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), path);
  struct stat status{};
  if (::fstat(file.descriptor(), &status) != 0 || !S_ISREG(status.st_mode)) {
    spdlog::warn("{} cannot be opened as a regular file", path.string());
    return "";
  }
  const FileId inode(status.st_dev, status.st_ino);
  const std::string version =
      fmt::format("{} {} {} {}.{}", status.st_dev, status.st_ino, status.st_size,
                  status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  const std::lock_guard lock(digests.mutex);
  if (digests.known.contains(version)) return digests.known[version];
  std::optional<std::string> meanwhile;
  if (const auto failure = digests.failed.find(version); failure != digests.failed.end()) {
    if (now() < failure->second + kRetryDelay) return "";
    meanwhile = "";
  }
  if (digests.being_read.size() >= kMaxReadings || digests.being_read.contains(inode))
    return meanwhile;
  std::thread([&digests, file = std::move(file), inode, version, size = status.st_size] {
    std::string digest;
    try {
      digest = read_and_digest(file, [&](uint64_t at) {
        const std::lock_guard reading(digests.mutex);
        digests.being_read[inode] = static_cast<int>(at * 100 / (size + 1));
      });
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
    }
    const std::lock_guard ended(digests.mutex);
    digests.being_read.erase(inode);
    if (digests.known.size() >= kMaxKept) digests.known.clear();
    if (digests.failed.size() >= kMaxKept) digests.failed.clear();
    if (digest.empty()) {
      digests.failed[version] = now();
    } else {
      digests.known[version] = digest;
      digests.failed.erase(version);
    }
  }).detach();
  digests.being_read[inode] = 0;
  return meanwhile;
}

}  // namespace gangway::libvirt
