#include "store/wal.h"

#include <fcntl.h>

#include <boost/crc.hpp>
#include <set>

#include "base/error.h"
#include "proto/store.pb.h"

namespace gangway::store {
namespace {

enum RecordType { kEntry = 2, kState = 3, kCrc = 4, kSnapshot = 5 };

// One CRC-32C runs through the data of all records.
uint32_t extend_crc(uint32_t crc, const std::string& data) {
  // Boost takes its initial remainder with the bits in the other order.
  boost::crc_optimal<32, 0x1edc6f41, 0, 0xffff'ffff, true, true> sum(__builtin_bitreverse32(~crc));
  sum.process_bytes(data.data(), data.size());
  return sum.checksum();
}

class LogReader {
 public:
  // A frame is 8 bytes (the length in 7, the padding in 3 bits of the last), a record and padding.
  void read(const File& file) {
    const uint64_t size = file.size();
    std::string bytes;
    for (uint64_t offset = 0; offset + 8 <= size;) {
      std::array<uint8_t, 8> head{};
      file.read_at(offset, head);
      const uint64_t length = load<uint64_t>(head.data()) & 0x00ff'ffff'ffff'ffff;
      if (length == 0 || length > size - offset - 8) return;
      bytes.resize(length);
      file.read_at(offset + 8, {reinterpret_cast<uint8_t*>(bytes.data()), length});
      proto::WalRecord record;
      if (!record.ParseFromString(bytes) || !take(record)) return;
      offset += 8 + length + (head[7] & 7);
    }
  }

  LogEnd end() const {
    // etcd ignores a snapshot until a later record says that it was committed.
    return snapshot_.index <= commit_ ? std::max(last_entry_, snapshot_) : last_entry_;
  }

 private:
  bool take(const proto::WalRecord& record) {
    crc_ = record.type() == kCrc ? record.crc() : extend_crc(crc_, record.data());
    if (crc_ != record.crc()) return false;
    if (proto::WalEntry entry; record.type() == kEntry && entry.ParseFromString(record.data())) {
      last_entry_ = {entry.term(), entry.index()};  // it replaces any at or after its index
    }
    if (proto::WalState state; record.type() == kState && state.ParseFromString(record.data())) {
      commit_ = state.commit();
    }
    if (proto::WalSnapshot at; record.type() == kSnapshot && at.ParseFromString(record.data())) {
      snapshot_ = {at.term(), at.index()};
    }
    return true;
  }

  uint32_t crc_ = 0;
  LogEnd last_entry_;
  LogEnd snapshot_;
  uint64_t commit_ = 0;
};

}  // namespace

LogEnd read_log_end(const Path& etcd_data) {
  const Path folder = etcd_data / "member" / "wal";
  if (!std::filesystem::exists(folder)) return {};
  std::set<Path> segments;  // their names begin with their number
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == ".wal") segments.insert(entry.path());
  }
  // The last may be too new to hold an entry, but the one before it is full.
  while (segments.size() > 2) segments.erase(segments.begin());
  LogReader reader;
  for (const Path& segment : segments) {
    const File file = File::open(segment, O_RDONLY);
    file.sync();
    reader.read(file);
  }
  return reader.end();
}

}  // namespace gangway::store
