#include "guest/process/procfs.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cctype>
#include <charconv>
#include <memory>

#include "base/error.h"
#include "base/units.h"

namespace gangway::guest::procfs {
namespace {

using Directory = std::unique_ptr<DIR, decltype([](DIR* each) { ::closedir(each); })>;

// Skips the entries that are not numbers. Null at the end.
const char* next_number(const Directory& directory) {
  while (const dirent* entry = ::readdir(directory.get())) {
    if (std::isdigit(entry->d_name[0]) != 0) return entry->d_name;
  }
  return nullptr;
}

bool visit_folder(const std::string& folder, const DescriptorVisitor& visit) {
  const Directory directory(::opendir(folder.c_str()));
  if (!directory) return false;
  bool saw_all = true;
  while (const char* number = next_number(directory)) {
    // Without AT_STATX_DONT_SYNC, a network file system that is down would block the call.
    struct statx status{};
    if (::statx(::dirfd(directory.get()), number, AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO,
                &status) == 0) {
      visit(folder + number, status);
    } else if (errno != ENOENT) {  // which means that it has been closed
      saw_all = false;
    }
  }
  return saw_all;
}

}  // namespace

std::optional<std::string> read(pid_t pid, const char* name) {
  return read(fmt::format("/proc/{}/{}", pid, name));
}

std::optional<std::string> read(const std::string& path) {
  const File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> part;  // the kernel gives no more at a time
  for (;;) {
    const ssize_t size = ::read(file.descriptor(), part.data(), part.size());
    if (size == 0) return text;
    if (size < 0 && errno != EINTR) return std::nullopt;
    if (size > 0) text.append(part.data(), size);
  }
}

std::string first_line(const Path& file) {
  const std::string text = read(file).value_or("");
  return text.substr(0, text.find('\n'));
}

bool Region::has_flag(std::string_view flag) const {
  return flags.find(fmt::format(" {} ", flag)) != std::string::npos;
}

std::vector<Region> parse_maps(const std::string& text) {
  std::vector<Region> regions;
  for (const absl::string_view part : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const std::string_view line(part.data(), part.size());
    if (line.starts_with("VmFlags:") && !regions.empty())
      regions.back().flags = std::string(line) + ' ';
    if (std::isupper(line[0]) != 0) continue;  // the other fields of smaps
    Region region;
    // A pause reads a thousand of these lines several times, for which sscanf is too slow.
    std::string_view rest = line;
    const auto number = [&](auto& into, int base) {
      const auto [end, error] = std::from_chars(rest.begin(), rest.end(), into, base);
      if (error != std::errc())
        throw Error(Error::kFailed, "the kernel describes a mapping in an unknown way: {}", line);
      rest = {end + (end != rest.end()), rest.end()};
    };
    number(region.begin, 16);
    number(region.end, 16);
    const std::string_view access = rest.substr(0, sizeof "rwxp");
    rest.remove_prefix(access.size());
    number(region.offset, 16);
    number(region.file.device_major, 16);
    number(region.file.device_minor, 16);
    number(region.file.inode, 10);
    region.writable = access[1] == 'w';
    region.shared = access[3] == 's';
    region.name = rest.substr(std::min(rest.find_first_not_of(' '), rest.size()));
    regions.push_back(std::move(region));
  }
  return regions;
}

// A thread may have a table of descriptors of its own.
bool visit_descriptors(pid_t pid, const DescriptorVisitor& visit) {
  const Directory threads(::opendir(fmt::format("/proc/{}/task", pid).c_str()));
  if (!threads || !visit_folder(fmt::format("/proc/{}/fd/", pid), visit)) return false;
  while (const char* thread = next_number(threads)) {
    if (::syscall(SYS_kcmp, pid, std::stoi(thread), KCMP_FILES, 0, 0) == 0) continue;
    const std::string task = fmt::format("/proc/{}/task/{}", pid, thread);
    if (!visit_folder(task + "/fd/", visit) && ::access(task.c_str(), F_OK) == 0) return false;
  }
  return true;
}

uint64_t available_memory() {
  const std::string text = read("/proc/meminfo").value_or("");
  uint64_t total = 0;
  for (const std::string_view field : {"MemAvailable:", "SwapFree:"}) {
    const size_t at = text.find(field);
    if (at == std::string::npos) return UINT64_MAX;
    total += std::strtoull(&text[at + field.size()], nullptr, 10) * kKiB;
  }
  return total;
}

std::vector<pid_t> all_processes() {
  const Directory directory(::opendir("/proc"));
  if (!directory) throw system_error("listing /proc");
  std::vector<pid_t> pids;
  while (const char* number = next_number(directory)) pids.push_back(std::stoi(number));
  return pids;
}

}  // namespace gangway::guest::procfs
