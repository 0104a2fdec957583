#include "guest/procfs.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cctype>
#include <memory>
#include <sstream>

#include "base/error.h"
#include "guest/pagemap_scan.h"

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

}  // namespace

FileId FileId::of(const File& file) {
  struct statx status{};
  if (::statx(file.descriptor(), "", AT_EMPTY_PATH, STATX_INO, &status) != 0) {
    throw system_error("examining a guest's memory");
  }
  return of(status);
}

std::optional<std::string> read(pid_t pid, const char* name) {
  const File file(::open(fmt::format("/proc/{}/{}", pid, name).c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> part;  // the kernel gives no more at a time
  for (;;) {
    const ssize_t size = ::read(file.descriptor(), part.data(), part.size());
    if (size == 0) return text;
    if (size < 0 && errno != EINTR) return std::nullopt;
    if (size > 0) text.append(part.data(), size);
  }
}

bool Region::has_flag(std::string_view flag) const {
  return flags.find(fmt::format(" {} ", flag)) != std::string::npos;
}

std::vector<Region> parse_maps(const std::string& text) {
  std::vector<Region> regions;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("VmFlags:") && !regions.empty()) regions.back().flags = line + ' ';
    if (std::isupper(line[0]) != 0) continue;  // the other fields of smaps
    Region region;
    std::array<char, 5> access{};
    int name = 0;
    // NOLINTNEXTLINE(cert-err34-c): the kernel's numbers fit
    if (std::sscanf(line.c_str(), "%lx-%lx %4s %*x %x:%x %lu %n", &region.begin, &region.end,
                    access.data(), &region.file.device_major, &region.file.device_minor,
                    &region.file.inode, &name) != 6) {
      throw Error(Error::kFailed, "the kernel describes a mapping in an unknown way: {}", line);
    }
    region.writable = access[1] == 'w';
    region.shared = access[3] == 's';
    region.name = line.substr(name);
    regions.push_back(std::move(region));
  }
  return regions;
}

std::vector<Mapping> mappings_of(const FileId& file, std::string_view maps) {
  const std::string mark =
      fmt::format(" {:02x}:{:02x} {} ", file.device_major, file.device_minor, file.inode);
  std::vector<Mapping> mappings;
  for (size_t at = maps.find(mark); at != std::string_view::npos; at = maps.find(mark, at + 1)) {
    const size_t line = maps.rfind('\n', at) + 1;
    Mapping& mapping = mappings.emplace_back();
    char dash = 0;
    std::string access;
    std::istringstream(std::string(maps.substr(line, at - line))) >> std::hex >> mapping.begin >>
        dash >> mapping.end >> access >> mapping.offset;
  }
  return mappings;
}

bool visit_descriptors(pid_t pid, const DescriptorVisitor& visit) {
  const std::string folder = fmt::format("/proc/{}/fd/", pid);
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

bool may_have_touched(pid_t pid, const Mapping& mapping) {
  const File file(::open(fmt::format("/proc/{}/pagemap", pid).c_str(), O_RDONLY | O_CLOEXEC));
  pagemap::Region region{};
  pagemap::Scan request{.size = sizeof(request),
                        .start = mapping.begin,
                        .end = mapping.end,
                        .vec = reinterpret_cast<uintptr_t>(&region),
                        .vec_len = 1,
                        .category_anyof_mask = pagemap::kPresent | pagemap::kSwapped,
                        .return_mask = pagemap::kPresent | pagemap::kSwapped};
  return ::ioctl(file.descriptor(), pagemap::kScan, &request) != 0 ||
         request.walk_end != mapping.end;
}

std::optional<uint64_t> count_faults(pid_t pid) {
  const auto stat = read(pid, "stat");
  if (!stat) return std::nullopt;
  std::istringstream fields(stat->substr(stat->rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < 10; ++field) fields >> skipped;
  uint64_t minor = 0, major = 0;
  if (!(fields >> minor >> skipped >> major)) return std::nullopt;
  return minor + major;
}

std::vector<pid_t> all_processes() {
  const Directory directory(::opendir("/proc"));
  if (!directory) throw system_error("listing /proc");
  std::vector<pid_t> pids;
  while (const char* number = next_number(directory)) pids.push_back(std::stoi(number));
  return pids;
}

bool shares_our_memory(pid_t pid) {
  return pid == ::getpid() || ::syscall(SYS_kcmp, ::getpid(), pid, KCMP_VM, 0, 0) == 0;
}

}  // namespace gangway::guest::procfs
