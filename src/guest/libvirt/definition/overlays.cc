#include "guest/libvirt/definition/overlays.h"

#include <fstream>

#include "guest/libvirt/definition/storage.h"

namespace gangway::guest::libvirt {
namespace {

namespace fs = std::filesystem;

// A snapshot makes the overlay first, and then flushes the disk.
constexpr auto kFlushTime = std::chrono::seconds(5);

uint64_t big_endian(std::string_view bytes) {
  uint64_t number = 0;
  for (const unsigned char byte : bytes) number = number << 8 | byte;
  return number;
}

// Empty unless it is a qcow2 image that has one.
Path backing_file_of(const Path& image) {
  constexpr size_t kHeaderBytes = 20;
  constexpr size_t kMaxNameBytes = 1023;
  std::ifstream file(image, std::ios::binary);
  std::string header(kHeaderBytes, '\0');
  if (!file.read(header.data(), kHeaderBytes) || !header.starts_with("QFI\xfb")) return {};
  const uint64_t offset = big_endian(header.substr(8, 8));
  const uint64_t size = big_endian(header.substr(16, 4));
  if (offset == 0 || size == 0 || size > kMaxNameBytes) return {};
  std::string name(size, '\0');
  if (!file.seekg(static_cast<std::streamoff>(offset)) ||
      !file.read(name.data(), static_cast<std::streamsize>(size))) {
    return {};
  }
  return image.parent_path() / name;  // which may be absolute
}

// An overlay that is older than its disk has been committed or given up.
void refuse_if_covered(const Path& disk) {
  std::error_code error;
  const auto written = fs::last_write_time(disk, error);
  if (error || !fs::is_regular_file(disk, error)) return;
  const std::optional<FileId> id = file_id(disk);
  for (const fs::directory_entry& entry : fs::directory_iterator(disk.parent_path(), error)) {
    if (!entry.is_regular_file(error) || entry.last_write_time(error) < written - kFlushTime)
      continue;
    const Path backing = backing_file_of(entry.path());
    if (backing.empty() || file_id(backing) != id) continue;
    throw Error(Error::kCorrupt,
                "its disk {:.150} has an overlay, {:.150}, that its last known definition lacks. "
                "Let its own host start it, or move that file to another directory",
                disk.string(), entry.path().filename().string());
  }
}

}  // namespace

void refuse_covered_disks(virConnectPtr connection, pugi::xml_node domain) {
  for (const pugi::xpath_node& found : domain.select_nodes("devices/disk[not(readonly)]/source")) {
    const pugi::xml_node source = found.node();
    const Path disk = source.attribute("volume") ? path_of_volume(connection, source)
                                                 : Path(source.attribute("file").value());
    if (disk.is_absolute()) refuse_if_covered(disk);
  }
}

}  // namespace gangway::guest::libvirt
