#include "dedup/arrivals_log.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>

#include "base/error.h"

namespace gangway::dedup {
namespace {

struct Record {
  enum Kind : uint32_t { kArrived = 1, kKept = 2, kSynced = 3, kChunks = 4 } kind;
  uint32_t pages;
  uint64_t batch;
  uint64_t wire_bytes;
  int64_t monotonic_ns;
  uint64_t gang;
  uint64_t tenant;
};

void append(const File& file, Record record, std::span<const page::Hashes> hashes) {
  record.pages = hashes.size();
  record.monotonic_ns = now().time_since_epoch() / 1ns;
  std::string bytes(reinterpret_cast<const char*>(&record), sizeof record);
  for (const page::Hashes& page : hashes) bytes += as_text(page.digest.bytes);
  try {
    file.write(as_bytes(bytes));
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
}

Record new_record(Record::Kind kind, const std::string& gang, std::string_view isolated_tenant,
                  size_t wire_bytes) {
  return {.kind = kind,
          .batch = random_id(),
          .wire_bytes = wire_bytes,
          .gang = page::hash_text(gang),
          .tenant = isolated_tenant.empty() ? 0 : page::hash_text(isolated_tenant)};
}

}  // namespace

ArrivalsLog::ArrivalsLog(const Path& path) {
  if (path.empty()) return;
  file_ = File::open(path, O_WRONLY | O_CREAT | O_APPEND);
  struct statfs system{};
  if (fstatfs(file_.descriptor(), &system) == 0 && system.f_type != TMPFS_MAGIC) {
    spdlog::info("log.arrivals puts pages' digests on a disk, unencrypted; keep {} on a tmpfs",
                 path.string());
  }
}

replication::DurabilityCallbacks ArrivalsLog::note(const std::string& gang,
                                                   std::string_view isolated_tenant,
                                                   const VerifiedPages& pages, size_t wire_bytes) {
  if (!file_) return {};
  Record record = new_record(Record::kArrived, gang, isolated_tenant, wire_bytes);
  append(file_, record, pages.hashes);
  const auto callback = [&](Record::Kind kind) {
    record.kind = kind;
    return [this, record] { append(file_, record, {}); };
  };
  return {.replicated = callback(Record::kKept), .synced = callback(Record::kSynced)};
}

void ArrivalsLog::note_chunks(const std::string& gang, std::string_view isolated_tenant,
                              std::span<const page::Hashes> chunks, size_t wire_bytes) {
  if (file_) append(file_, new_record(Record::kChunks, gang, isolated_tenant, wire_bytes), chunks);
}

}  // namespace gangway::dedup
