#include "etcd/supervisor/database.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <functional>
#include <optional>
#include <set>

#include "base/error.h"

namespace gangway::etcd {
namespace {

// A page begins with its number (8 bytes), its type (2), the count of its elements (2) and the
// count of the pages that it runs on into (4).
constexpr size_t kHeaderSize = 16;
constexpr size_t kElementSize = 16;
enum PageType { kBranch = 1, kLeaf = 2 };

void require(bool is_so) {
  if (!is_so) throw Error(Error::kCorrupt, "etcd's database is damaged");
}

std::string_view part(std::string_view bytes, size_t offset, size_t size) {
  require(offset + size <= bytes.size());
  return bytes.substr(offset, size);
}

template <typename T>
T number_at(std::string_view bytes, size_t offset) {
  return load<T>(as_bytes(part(bytes, offset, sizeof(T))).data());
}

uint64_t fnv1a(std::string_view bytes) {
  uint64_t hash = 0xcbf2'9ce4'8422'2325;
  for (const uint8_t byte : bytes) hash = (hash ^ byte) * 0x100'0000'01b3;
  return hash;
}

class Database {
 public:
  using Visit = std::function<void(std::string_view key, std::string_view value)>;

  explicit Database(const Path& path) : file_(File::open(path, O_RDONLY)) {}

  // Follows every tree, and visits etcd's records in the order of their revisions.
  void read_records(const Visit& visit) {
    const Visit ignore = [](std::string_view, std::string_view) {};
    walk(page(root()), [&](std::string_view name, std::string_view bucket) {
      // A small bucket has no page of its own, but holds one after its header.
      const auto top = number_at<uint64_t>(bucket, 0);
      require(bucket.size() >= kHeaderSize);
      walk(top == 0 ? std::string(bucket.substr(kHeaderSize)) : page(top),
           name == "key" ? visit : ignore);
    });
  }

 private:
  std::string read(uint64_t first, uint64_t count) const {
    require(first < pages_ && count <= pages_ - first);
    std::string bytes(count * page_size_, 0);
    file_.read_at(first * page_size_, {reinterpret_cast<uint8_t*>(bytes.data()), bytes.size()});
    return bytes;
  }

  // Each of the first two pages names a root. The later transaction counts, if its page is sound.
  uint64_t root() const {
    std::optional<std::pair<uint64_t, uint64_t>> latest;
    for (const uint64_t number : {0, 1}) {
      const std::string meta = read(number, 1).substr(kHeaderSize);
      if (fnv1a(part(meta, 0, 56)) != number_at<uint64_t>(meta, 56)) continue;
      const std::pair found(number_at<uint64_t>(meta, 48), number_at<uint64_t>(meta, 16));
      if (!latest || found > *latest) latest = found;
    }
    if (!latest) throw Error(Error::kCorrupt, "etcd's database has no root");
    return latest->second;
  }

  std::string page(uint64_t number) {
    const std::string first = read(number, 1);
    require(number_at<uint64_t>(first, 0) == number && visited_.insert(number).second);
    const uint64_t more = number_at<uint32_t>(first, 12);
    return more == 0 ? first : read(number, 1 + more);
  }

  void walk(const std::string& bytes, const Visit& visit) {
    const auto type = number_at<uint16_t>(bytes, 8);
    require(type == kBranch || type == kLeaf);
    for (size_t i = 0; i < number_at<uint16_t>(bytes, 10); ++i) {
      const size_t element = kHeaderSize + i * kElementSize;
      if (type == kBranch) {
        walk(page(number_at<uint64_t>(bytes, element + 8)), visit);
        continue;
      }
      const size_t key = element + number_at<uint32_t>(bytes, element + 4);
      const size_t key_size = number_at<uint32_t>(bytes, element + 8);
      visit(part(bytes, key, key_size),
            part(bytes, key + key_size, number_at<uint32_t>(bytes, element + 12)));
    }
  }

  const File file_;
  const uint64_t page_size_ = getpagesize();
  const uint64_t pages_ = file_.size() / page_size_;
  std::set<uint64_t> visited_;
};

std::optional<uint32_t> read_latest_record(const Path& etcd_data) {
  boost::crc_32_type crc;
  try {
    Database(etcd_data / "member" / "snap" / "db").read_records([&](auto revision, auto record) {
      crc.reset();
      crc.process_bytes(revision.data(), revision.size());
      crc.process_bytes(record.data(), record.size());
    });
  } catch (const Error&) {
    return std::nullopt;
  }
  return crc.checksum();
}

}  // namespace

bool has_whole_database(const Path& etcd_data) { return read_latest_record(etcd_data).has_value(); }

uint32_t latest_record_of(const Path& etcd_data) {
  return read_latest_record(etcd_data).value_or(0);
}

}  // namespace gangway::etcd
