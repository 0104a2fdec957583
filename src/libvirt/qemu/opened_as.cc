#include "libvirt/qemu/opened_as.h"

#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/bytes.h"
#include "base/error.h"
#include "guest/process/procfs.h"

namespace gangway::libvirt {
namespace {

// QEMU's record of a node of a disk, from the field that points to its driver.
struct QemuNode {
  uint64_t driver;  // it begins with a pointer to its name; 0 once the node is closed
  uint64_t state;   // a file's begins with its descriptor
  uint64_t unused[2];
  bool also_unused;
  char path[1];
};

class Reader {
 public:
  explicit Reader(const guest::Process& qemu)
      : memory_(::open(fmt::format("/proc/{}/mem", qemu.pid()).c_str(), O_RDONLY | O_CLOEXEC)) {}

  // What is not mapped is left out.
  std::string text_at(uint64_t address, size_t bytes) const {
    std::string text(bytes, 0);
    const ssize_t count =
        ::pread(memory_.descriptor(), text.data(), bytes, static_cast<off_t>(address));
    text.resize(std::max<ssize_t>(count, 0));
    return text;
  }

  // If the text at `address` is the path in the record of an open file or device.
  std::optional<int> descriptor_of_path_at(uint64_t address) const {
    const uint64_t start = address - offsetof(QemuNode, path);
    if (start % alignof(QemuNode) != 0) return std::nullopt;
    const QemuNode node = value_at<QemuNode>(start).value_or(QemuNode{});
    std::string driver = text_at(value_at<uint64_t>(node.driver).value_or(0), 16);
    driver.resize(std::strlen(driver.c_str()));
    if (driver != "file" && driver != "host_device" && driver != "host_cdrom") return std::nullopt;
    return value_at<int>(node.state);
  }

 private:
  template <typename T>
  std::optional<T> value_at(uint64_t address) const {
    const std::string text = text_at(address, sizeof(T));
    if (text.size() != sizeof(T)) return std::nullopt;
    return load<T>(as_bytes(text).data());
  }

  const File memory_;
};

}  // namespace

// QEMU's main thread makes those records, so they are in the main heap.
std::multimap<Path, Path> find_opened_as(const guest::Process& qemu, const std::set<Path>& paths) {
  constexpr uint64_t kStepBytes = kMiB;
  const Reader reader(qemu);
  std::multimap<Path, Path> found;
  for (const auto& region :
       guest::procfs::parse_maps(guest::procfs::read(qemu.pid(), "maps").value_or(""))) {
    if (region.name != "[heap]") continue;
    for (uint64_t begin = region.begin; begin < region.end; begin += kStepBytes) {
      const std::string part = reader.text_at(begin, kStepBytes + PATH_MAX);
      for (const Path& path : paths) {
        const std::string wanted = path.string() + '\0';
        for (size_t at = part.find(wanted); at < kStepBytes; at = part.find(wanted, at + 1)) {
          if (const auto number = reader.descriptor_of_path_at(begin + at))
            found.emplace(path, fmt::format("/proc/{}/fd/{}", qemu.pid(), *number));
        }
      }
    }
  }
  return found;
}

}  // namespace gangway::libvirt
