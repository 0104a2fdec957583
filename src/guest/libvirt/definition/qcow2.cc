#include "guest/libvirt/definition/qcow2.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "guest/libvirt/as_owner.h"

namespace gangway::guest::libvirt {
namespace {

uint64_t big_endian(std::string_view bytes) {
  uint64_t number = 0;
  for (const unsigned char byte : bytes) number = number << 8 | byte;
  return number;
}

class Image {
 public:
  explicit Image(const Path& path) {
    constexpr size_t kHeaderBytes = 48;
    as_root_or_owner(path, [&] {
      file_.open(path, std::ios::binary);
      return file_.is_open();
    });
    header_ = read(0, kHeaderBytes);
    if (!header_.starts_with("QFI\xfb")) header_.clear();
    header_.resize(kHeaderBytes);
  }

  // Of the header. 0 if it is no image.
  uint64_t field(size_t offset, size_t bytes) const {
    return big_endian(header_.substr(offset, bytes));
  }

  // It is short at the end of the file, and after an error.
  std::string read(uint64_t offset, size_t size) {
    std::string bytes(size, '\0');
    file_.clear();
    if (!file_.seekg(static_cast<std::streamoff>(offset))) return "";
    file_.read(bytes.data(), static_cast<std::streamsize>(size));
    bytes.resize(static_cast<size_t>(file_.gcount()));
    return bytes;
  }

 private:
  std::ifstream file_;
  std::string header_;
};

}  // namespace

Path backing_file_of(const Path& path) {
  constexpr size_t kMaxNameBytes = 1023;
  Image image(path);
  const uint64_t offset = image.field(8, 8), size = image.field(16, 4);
  if (offset == 0 || size == 0 || size > kMaxNameBytes) return {};
  const std::string name = image.read(offset, size);
  if (name.size() != size) return {};
  return path.parent_path() / name;  // which may be absolute
}

std::string first_data_of(const Path& path) {
  constexpr uint64_t kMinClusterBits = 9, kMaxClusterBits = 21;
  constexpr uint64_t kMaxTables = 1 << 18;  // for 128 TiB, with the usual size of a cluster
  constexpr uint64_t kOffsetMask = 0x00ff'ffff'ffff'fe00;
  constexpr uint64_t kMaxBytes = 1 << 16;
  constexpr int kMaxClusters = 1024;  // a host reads them every 5 s, until one has data
  Image image(path);
  const uint64_t bits = image.field(20, 4), count = image.field(36, 4);
  if (bits < kMinClusterBits || bits > kMaxClusterBits || count > kMaxTables) return "";
  const std::string first_level = image.read(image.field(40, 8), count * 8);
  std::set<uint64_t> tables;
  for (size_t at = 0; at + 8 <= first_level.size(); at += 8)
    tables.insert(big_endian(first_level.substr(at, 8)) & kOffsetMask);
  tables.erase(0);
  if (tables.empty()) return "";
  // QEMU puts a write's data after the table that it has had to make for it.
  const uint64_t cluster = uint64_t{1} << bits, size = std::min(cluster, kMaxBytes);
  int clusters = 0;
  for (uint64_t at = *tables.begin(); clusters < kMaxClusters; at += cluster) {
    if (tables.contains(at)) continue;
    ++clusters;
    std::string data = image.read(at, size);
    if (data.empty() || data.find_first_not_of('\0') != std::string::npos) return data;
  }
  return "";
}

}  // namespace gangway::guest::libvirt
