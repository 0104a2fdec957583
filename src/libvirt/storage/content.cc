#include "libvirt/storage/content.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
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
// A device can be written past this kernel, so its digest lasts only a few times its reading.
constexpr int kLifeInReadings = 10;
constexpr Duration kLongestLife = 10min;

// Which disk has that number now, and how many of its sectors have been written and discarded.
std::array<int64_t, 3> writes_to(dev_t device) {
  const Path sysfs = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  std::array<int64_t, 14> counts{};
  std::ifstream statistics(sysfs / "stat");
  for (int64_t& count : counts) statistics >> count;
  int64_t disk = 0;
  std::ifstream(sysfs / "diskseq") >> disk;
  return {disk, counts[6], counts[13]};
}

struct Version {
  explicit Version(const struct stat& status) : is_device(S_ISBLK(status.st_mode)) {
    // QEMU has its own nodes for devices.
    file = is_device ? FileId(status.st_rdev, 0) : FileId(status.st_dev, status.st_ino);
    if (is_device) {
      written = writes_to(status.st_rdev);
      return;
    }
    written = {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
    ctime = {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  }

  bool is_device;
  FileId file;
  std::array<int64_t, 3> written{};
  std::array<int64_t, 2> ctime{};
};

struct Reading {
  bool is_of(const Version& present) {
    if (present.written != version.written) return false;
    if (!labelling.expired()) version.ctime = present.ctime;
    return present.ctime == version.ctime;
  }
  bool has_expired() const {
    if (digest->empty()) return now() >= *ended + kRetryDelay;
    const Duration life =
        std::clamp<Duration>((*ended - began) * kLifeInReadings, 1s, kLongestLife);
    return version.is_device && now() >= *ended + (was_told ? life : kLongestLife);
  }

  Version version;
  std::optional<std::string> digest{};  // it stays empty while a failed reading is repeated
  Time began = now();
  std::optional<Time> ended{};
  bool was_told = false;
  int percent = 0;
  std::weak_ptr<void> labelling{};
};

// It is never destroyed, since a reading may outlast main().
struct Digests {
  Reading* find(const Version& version) {
    const auto found = readings.find(version.file);
    return found != readings.end() ? &found->second : nullptr;
  }

  std::mutex mutex;
  std::map<FileId, Reading> readings;  // none is removed or replaced before it has ended
  size_t under_way = 0;
};

Digests& all_digests() {
  static auto* digests = new Digests;
  return *digests;
}

// Where the hole ends that has that offset, or that offset if it may have data.
uint64_t end_of_hole(const File& file, uint64_t at, uint64_t size) {
  const off_t data = ::lseek(file.descriptor(), at, SEEK_DATA);
  return data >= 0 ? data : errno == ENXIO ? size : at;
}

// Holes count as zeros, but are not read: they would fill the kernel's cache, and a base image
// has more of them than data.
std::string read_and_digest(const File& file, uint64_t size, const auto& note_offset) {
  const Buffer block(4 * kMiB);
  std::ranges::fill(block.span(), 0);
  const page::Digest of_hole = page::sha256(block.span());
  std::array<page::Digest, 2> chain{};
  for (uint64_t at = 0;;) {
    const bool is_hole = end_of_hole(file, at, size) >= at + block.size();
    const size_t count = is_hole ? block.size() : file.read_at(at, block.span());
    if (count == 0) return std::string(as_text(chain[0].bytes));
    chain[1] = is_hole ? of_hole : page::sha256(block.span().first(count));
    chain[0] = page::sha256({reinterpret_cast<const uint8_t*>(chain.data()), sizeof chain});
    note_offset(at);
    at += count;
  }
}

void carry_out(Reading& reading, File file) {
  Digests& digests = all_digests();
  std::string digest;
  try {
    const uint64_t size = std::max<off_t>(::lseek(file.descriptor(), 0, SEEK_END), 1);
    digest = read_and_digest(File(std::move(file)), size, [&](uint64_t at) {
      const std::lock_guard lock(digests.mutex);
      reading.percent = static_cast<int>(at * 100 / size);
    });
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
  const std::lock_guard lock(digests.mutex);
  reading.digest = digest;
  reading.ended = now();
  --digests.under_way;
}

std::optional<std::string> look_up_or_begin(const Path& path) {
  File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), path);
  struct stat status{};
  if (::fstat(file.descriptor(), &status) != 0 ||
      !(S_ISREG(status.st_mode) || S_ISBLK(status.st_mode))) {
    spdlog::warn("{} cannot be opened as a regular file or a block device", path.string());
    return "";
  }
  const Version version(status);
  Digests& digests = all_digests();
  const std::lock_guard lock(digests.mutex);
  std::optional<std::string> meanwhile;
  if (Reading* last = digests.find(version)) {
    const bool is_current = last->is_of(version);
    if (is_current && !(last->ended && last->has_expired())) {
      last->was_told = last->ended.has_value();
      return last->digest;
    }
    if (!last->ended) return std::nullopt;
    if (is_current && last->digest->empty()) meanwhile = "";
  }
  if (digests.under_way >= kMaxReadings) return meanwhile;
  if (digests.readings.size() >= kMaxKept)
    std::erase_if(digests.readings, [](const auto& each) { return each.second.ended.has_value(); });
  Reading& reading =
      digests.readings.insert_or_assign(version.file, Reading{version, meanwhile}).first->second;
  std::thread(carry_out, std::ref(reading), std::move(file)).detach();
  ++digests.under_way;
  return meanwhile;
}

std::optional<Version> version_of(const Path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? std::optional(Version(status)) : std::nullopt;
}

}  // namespace

std::optional<std::string> poll_digest(const Path& path, Time deadline) {
  std::optional<std::string> digest;
  while (!(digest = look_up_or_begin(path)) && now() < deadline) std::this_thread::sleep_for(10ms);
  return digest;
}

int percent_read(const Path& path) {
  const std::optional<Version> version = version_of(path);
  const std::lock_guard lock(all_digests().mutex);
  const Reading* reading = version ? all_digests().find(*version) : nullptr;
  return reading != nullptr && !reading->ended ? reading->percent : 0;
}

std::shared_ptr<void> expect_labelling(const std::vector<Path>& paths) {
  const auto holds = std::make_shared<std::vector<std::shared_ptr<void>>>();
  for (const Path& path : paths) {
    const std::optional<Version> version = version_of(path);
    const std::lock_guard lock(all_digests().mutex);
    Reading* reading = version ? all_digests().find(*version) : nullptr;
    if (reading == nullptr || !reading->is_of(*version)) continue;
    std::shared_ptr<void>& hold = holds->emplace_back(reading->labelling.lock());
    if (!hold) reading->labelling = hold = std::make_shared<char>();
  }
  return holds;
}

}  // namespace gangway::libvirt
