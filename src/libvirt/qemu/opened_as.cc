#include "libvirt/qemu/opened_as.h"

#include <climits>
#include <cstring>

#include "libvirt/qemu/heap.h"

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

// If the text at `address` is the path in the record of an open file or device.
std::optional<int> descriptor_of_path_at(const QemuHeap& heap, uint64_t address) {
  const uint64_t start = address - offsetof(QemuNode, path);
  if (start % alignof(QemuNode) != 0) return std::nullopt;
  const QemuNode node = heap.value_at<QemuNode>(start).value_or(QemuNode{});
  std::string driver = heap.text_at(heap.value_at<uint64_t>(node.driver).value_or(0), 16);
  driver.resize(std::strlen(driver.c_str()));
  if (driver != "file" && driver != "host_device" && driver != "host_cdrom") return std::nullopt;
  return heap.value_at<int>(node.state);
}

}  // namespace

// QEMU's main thread makes those records, so they are in the main heap.
std::multimap<Path, Path> find_opened_as(const guest::Process& qemu, const std::set<Path>& paths) {
  const QemuHeap heap(qemu);
  std::multimap<Path, Path> found;
  heap.visit_parts(PATH_MAX, [&](uint64_t begin, const std::string& part) {
    for (const Path& path : paths) {
      const std::string wanted = path.string() + '\0';
      for (size_t at = part.find(wanted); at < QemuHeap::kPartBytes;
           at = part.find(wanted, at + 1)) {
        if (const auto number = descriptor_of_path_at(heap, begin + at))
          found.emplace(path, fmt::format("/proc/{}/fd/{}", qemu.pid(), *number));
      }
    }
  });
  return found;
}

}  // namespace gangway::libvirt
