#include "libvirt/storage/content.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/error.h"
#include "base/units.h"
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
  std::set<std::string> being_read;          // by inode
};

}  // namespace

std::string digest_of_content(const File& file) {
  const Buffer block(4 * kMiB);
  std::array<page::Digest, 2> chain{};
  for (uint64_t at = 0, count = 0; (count = file.read_at(at, block.span())) > 0; at += count) {
    chain[1] = page::sha256(block.span().first(count));
    chain[0] = page::sha256({reinterpret_cast<const uint8_t*>(chain.data()), sizeof chain});
  }
  return std::string(as_text(chain[0].bytes));
}

std::optional<std::string> poll_digest(const Path& path) {
  static Digests& digests = *new Digests;
  File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), path);
  struct stat status{};
  if (::fstat(file.descriptor(), &status) != 0 || !S_ISREG(status.st_mode)) {
    spdlog::warn("{} cannot be opened as a regular file", path.string());
    return "";
  }
  const std::string inode = fmt::format("{} {}", status.st_dev, status.st_ino);
  const std::string version = fmt::format("{} {} {}.{}", inode, status.st_size,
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
  std::thread([file = std::move(file), inode, version] {
    std::string digest;
    try {
      digest = digest_of_content(file);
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
  digests.being_read.insert(inode);
  return meanwhile;
}

}  // namespace gangway::libvirt
