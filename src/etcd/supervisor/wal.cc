#include "etcd/supervisor/wal.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <map>
#include <ranges>
#include <set>

#include "base/error.h"
#include "proto/store.pb.h"

namespace gangway::etcd {
namespace {

// tests/integration/etcd must pass with another release before it is named here: see
// tests/newer-etcd.
constexpr std::string_view kTestedReleases[] = {"3.4", "3.5"};

enum RecordType { kMetadata = 1, kEntry = 2, kState = 3, kCrc = 4, kSnapshot = 5 };
constexpr uint64_t kMemberChange = 1;  // a type of entry
enum ChangeType { kAddVoter = 0, kRemove = 1, kAddLearner = 3 };
constexpr size_t kSectorSize = 512;
constexpr size_t kMaxRecordSize = 10 << 20;  // etcd takes no request over 1.5 MiB
constexpr size_t kMaxRecordHeader = 13;      // its type, its checksum, and the length of its data

// One CRC-32C runs through the data of all records.
uint32_t extend_crc(uint32_t crc, const std::string& data) {
  // Boost takes its initial remainder with the bits in the other order.
  boost::crc_optimal<32, 0x1edc6f41, 0, 0xffff'ffff, true, true> sum(__builtin_bitreverse32(~crc));
  sum.process_bytes(data.data(), data.size());
  return sum.checksum();
}

// Whether one of the disk's sectors holds only zeros of these bytes, which begin at `offset` in the
// file. etcd writes into zeroed space, so that is what a write that never arrived leaves behind.
// Only sectors that hold one of the first `within` bytes count.
bool lacks_a_sector(std::string_view bytes, uint64_t offset, size_t within) {
  for (size_t at = 0; at < std::min(bytes.size(), within);) {
    const std::string_view part = bytes.substr(at, kSectorSize - (offset + at) % kSectorSize);
    if (part.find_first_not_of('\0') == std::string_view::npos) return true;
    at += part.size();
  }
  return false;
}

// Whether that snapshot can be read, and has the member as a learner.
bool lists_as_learner(const Path& etcd_data, const LogEnd& snapshot, uint64_t member) {
  const Path path = etcd_data / "member" / "snap" /
                    fmt::format("{:016x}-{:016x}.snap", snapshot.term, snapshot.index);
  proto::SnapFile file;
  proto::SnapContent content;
  return std::filesystem::exists(path) && file.ParseFromString(read_file(path)) &&
         file.crc() == extend_crc(0, file.data()) && content.ParseFromString(file.data()) &&
         std::ranges::count(content.metadata().members().learners(), member) > 0;
}

class LogReader {
 public:
  enum class Ending { kClean, kTorn, kDamaged };

  // A frame is 8 bytes (the length in 7, the padding in 3 bits of the last), a record and padding.
  Ending read(const File& file) {
    const uint64_t size = file.size();
    std::string bytes;
    for (uint64_t offset = 0; offset + 8 <= size;) {
      std::array<uint8_t, 8> head{};
      end_offset_ = offset;
      file.read_at(offset, head);
      offset += head.size();
      const uint64_t length = load<uint64_t>(head.data()) & 0x00ff'ffff'ffff'ffff;
      const uint64_t padding = head[7] & 7;
      if (length == 0) return head[7] == 0 ? Ending::kClean : Ending::kDamaged;
      if (length > kMaxRecordSize || (length + padding) % 8 != 0) return Ending::kDamaged;
      if (length > size - offset) return Ending::kTorn;
      bytes.resize(length);
      file.read_at(offset, {reinterpret_cast<uint8_t*>(bytes.data()), length});
      proto::WalRecord record;
      // Zeros in a record's data do not stop it from being parsed. A wrong length does.
      if (!record.ParseFromString(bytes)) {
        return lacks_a_sector(bytes, offset, kMaxRecordHeader) ? Ending::kTorn : Ending::kDamaged;
      }
      if (!follows(record)) {
        return lacks_a_sector(bytes, offset, length) ? Ending::kTorn : Ending::kDamaged;
      }
      if (!take(record)) return Ending::kDamaged;
      offset += length + padding;
      end_offset_ = offset;
      sound_crc_ = crc_;
    }
    return Ending::kClean;
  }

  LogEnd end() const {
    // etcd ignores a snapshot until a later record says that it was committed.
    return snapshot_.index <= state_.commit() ? std::max(last_entry_, snapshot_) : last_entry_;
  }

  uint64_t member() const { return member_; }

  // Whether the log shows its own member as a learner, and no promotion after that. A leader counts
  // a member only for the entries that follow its promotion, so no write has relied on this log.
  // Nothing if only earlier segments can tell.
  std::optional<bool> is_of_a_learner(const Path& etcd_data) const {
    for (const auto& [index, change] : changes_ | std::views::reverse) {
      if (change.member() != member_ || change.type() == kRemove) continue;
      if (change.type() == kAddVoter) return false;
      if (index > snapshot_.index) return true;
    }
    if (first_index_ > snapshot_.index + 1) return std::nullopt;
    return lists_as_learner(etcd_data, snapshot_, member_);
  }

  // Returns the index of the last entry that adds a voter and is not marked as committed, or 0.
  uint64_t open_promotion() const {
    for (const auto& [index, change] : changes_ | std::views::reverse) {
      if (change.type() == kAddVoter && index > state_.commit() && index <= end().index)
        return index;
    }
    return 0;
  }

  std::set<uint64_t> unseated() const {
    std::set<uint64_t> ids;
    for (const auto& [index, change] : changes_) {
      if (change.type() == kAddVoter) ids.clear();
      if (change.type() == kRemove) ids.insert(change.member());
    }
    return ids;
  }

  // `file` is the segment that was read last. A torn write at its end is cut off.
  void append_commit(const File& file, uint64_t index) const {
    proto::WalState state = state_;
    if (state.commit() >= index) return;
    state.set_commit(index);
    state.set_term(std::max(state.term(), end().term));
    proto::WalRecord record;
    record.set_type(kState);
    record.set_data(state.SerializeAsString());
    record.set_crc(extend_crc(sound_crc_, record.data()));
    const std::string bytes = record.SerializeAsString();
    const uint64_t padding = (8 - bytes.size() % 8) % 8;
    uint64_t head = bytes.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
    if (ftruncate(file.descriptor(), end_offset_) != 0) throw system_error("shortening etcd's log");
    file.write_at(end_offset_, as_bytes(std::string(as_text(bytes_of(head))) + bytes +
                                        std::string(padding, '\0')));
    file.sync();
  }

 private:
  // Each segment begins by repeating the checksum of all before it.
  bool follows(const proto::WalRecord& record) {
    crc_ = record.type() == kCrc && crc_ == 0 ? record.crc() : extend_crc(crc_, record.data());
    return crc_ == record.crc();
  }

  // An entry replaces any at or after its index.
  void take_entry(const proto::WalEntry& entry) {
    last_entry_ = {entry.term(), entry.index()};
    if (first_index_ == 0) first_index_ = entry.index();
    changes_.erase(changes_.lower_bound(entry.index()), changes_.end());
    proto::WalMemberChange change;
    if (entry.type() == kMemberChange && change.ParseFromString(entry.data()) &&
        (change.type() == kAddVoter || change.type() == kAddLearner || change.type() == kRemove)) {
      changes_[entry.index()] = change;
    }
  }

  // Returns whether the record was understood.
  bool take(const proto::WalRecord& record) {
    if (proto::WalEntry entry; record.type() == kEntry && entry.ParseFromString(record.data())) {
      take_entry(entry);
      return true;
    }
    if (proto::WalState state; record.type() == kState && state.ParseFromString(record.data())) {
      state_ = state;
      return true;
    }
    if (proto::WalSnapshot at; record.type() == kSnapshot && at.ParseFromString(record.data())) {
      snapshot_ = {at.term(), at.index()};
      return true;
    }
    if (proto::WalMetadata own; record.type() == kMetadata && own.ParseFromString(record.data()))
      member_ = own.member();
    return record.type() == kMetadata || record.type() == kCrc;
  }

  uint32_t crc_ = 0;
  uint64_t member_ = 0;
  uint64_t first_index_ = 0;                            // of the entries that were read
  std::map<uint64_t, proto::WalMemberChange> changes_;  // by index
  LogEnd last_entry_;
  LogEnd snapshot_;
  proto::WalState state_;
  uint64_t end_offset_ = 0;  // of the last sound record, in its segment
  uint32_t sound_crc_ = 0;   // up to there
};

// The last may be too new to hold an entry, but the one before it is full.
std::set<Path> last_segments(const Path& etcd_data, size_t count = 2) {
  const Path folder = etcd_data / "member" / "wal";
  if (!std::filesystem::exists(folder)) return {};
  std::set<Path> segments;  // their names begin with their number
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == ".wal") segments.insert(entry.path());
  }
  while (segments.size() > count) segments.erase(segments.begin());
  return segments;
}

// Returns false if they are damaged.
bool read_segments(const std::set<Path>& segments, LogReader& reader) {
  for (const Path& segment : segments) {
    const File file = File::open(segment, O_RDONLY);
    file.sync();
    const LogReader::Ending ending = reader.read(file);
    // A segment is synced before the next is begun, so only the last can be torn.
    const bool is_last = segment == *segments.rbegin();
    if (ending == LogReader::Ending::kDamaged || (ending == LogReader::Ending::kTorn && !is_last)) {
      return false;
    }
  }
  return true;
}

void commit_up_to(const Path& etcd_data, uint64_t (*index_of)(const LogReader&)) {
  const std::set<Path> segments = last_segments(etcd_data);
  LogReader reader;
  if (segments.empty() || !read_segments(segments, reader)) {
    throw Error(Error::kCorrupt, "the log in {} is missing or damaged", etcd_data.string());
  }
  reader.append_commit(File::open(*segments.rbegin(), O_WRONLY), index_of(reader));
}

}  // namespace

void check_etcd_version(std::string_view printed) {
  for (const std::string_view release : kTestedReleases) {
    if (printed.starts_with(fmt::format("etcd Version: {}.", release))) return;
  }
  throw Error(Error::kInvalid,
              "Gangway must read etcd's log after a loss of power, and can do that only for etcd "
              "{}, but `etcd --version` says \"{:.80}\"; install etcd-server of Debian 12 or 13",
              fmt::join(kTestedReleases, " and "), printed.substr(0, printed.find('\n')));
}

LogEnd read_log_end(const Path& etcd_data) {
  LogReader reader;
  if (!read_segments(last_segments(etcd_data), reader)) return {.damaged = true};
  LogEnd end = reader.end();
  std::optional<bool> is_learner = reader.is_of_a_learner(etcd_data);
  if (LogReader whole;
      !is_learner.has_value() && read_segments(last_segments(etcd_data, SIZE_MAX), whole))
    is_learner = whole.is_of_a_learner(etcd_data);
  end.has_no_vote = is_learner.value_or(false);
  end.has_open_promotion = reader.open_promotion() != 0;
  return end;
}

uint64_t read_member_id(const Path& etcd_data) {
  LogReader reader;
  read_segments(last_segments(etcd_data), reader);  // each begins with it
  return reader.member();
}

std::set<uint64_t> read_unseated(const Path& etcd_data) {
  LogReader reader;
  return read_segments(last_segments(etcd_data), reader) ? reader.unseated() : std::set<uint64_t>();
}

void commit_whole_log(const Path& etcd_data) {
  commit_up_to(etcd_data, [](const LogReader& log) { return log.end().index; });
}

void commit_promotion(const Path& etcd_data) {
  commit_up_to(etcd_data, [](const LogReader& log) { return log.open_promotion(); });
}

}  // namespace gangway::etcd
