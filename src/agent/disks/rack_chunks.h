#pragma once

#include "agent/disks/parts.h"
#include "dedup/dedup_session.h"

namespace gangway::agent {

// The chunks that one gang has brought to this host, or is bringing. They are claimed in the rack's
// index as pages are, so each crosses the core once. No second copy is kept: a chunk is read from
// the file that it came for, and hashed, since a guest may have overwritten it. Loop only.
//
// No two hosts wait for each other. Whoever pulls a chunk waits only for its source, and nobody
// waits for a neighbour that only fetches it.
class RackChunks : public std::enable_shared_from_this<RackChunks> {
 public:
  RackChunks(DiskParts& parts, std::shared_ptr<dedup::DedupSession> session)
      : parts_(parts), session_(std::move(session)) {}

  // A file that chunks are read from. It is open only for reading.
  struct Holder {
    std::string dedup_domain;
    std::pair<dev_t, ino_t> id;
    std::shared_ptr<const disks::Image> image;  // null once the file has been removed
  };
  std::shared_ptr<Holder> add_file(std::string dedup_domain, disks::Image image);
  Task<> run();  // until the gang has ended

  using Indexes = std::vector<uint32_t>;
  // Chunks that a copy lacks. The functions write those that they are given, or throw.
  struct Demand {
    std::shared_ptr<Holder> file;
    Chunks chunks;
    std::vector<page::Digest> digests;
    std::function<Task<>(Indexes)> pull;
    std::function<Task<Indexes>(Indexes, Buffer)> take;  // returns those whose bytes were wrong
    std::function<bool()> is_abandoned;
  };
  // Returns how many it has pulled although a host had claimed them before, and then lacked them.
  Task<size_t> get(Demand demand);

  Task<proto::FetchedChunks> serve(const proto::FetchChunks& request, net::Call& call);
  std::vector<page::Fingerprint> fingerprints_of(const std::string& dedup_domain,
                                                 std::span<const page::Digest> digests) const;

 private:
  class Errand;
  struct Entry {
    enum State : uint8_t {
      kPulling,
      kFetching,
      kWritten
    };  // one that is being claimed is kPulling
    Holder* file = nullptr;
    uint64_t chunk : 56 = 0;
    State state : 8 = kPulling;
  };
  using Entries = absl::flat_hash_map<page::Fingerprint, Entry>;
  struct Found {
    Indexes which;
    Buffer bytes;
  };

  Entries& shard_for(page::Fingerprint fingerprint) {
    return entries_[dedup::shard_of(fingerprint)];
  }
  bool has_any_in(Entry::State state, std::span<const page::Fingerprint> fingerprints);
  // Returns the chunks of those fingerprints that it has, and that `is_wanted` accepts.
  Task<Found> read(std::string dedup_domain, std::vector<page::Fingerprint> fingerprints,
                   std::function<bool(uint32_t index, const page::Digest&)> is_wanted);

  DiskParts& parts_;
  const std::shared_ptr<dedup::DedupSession> session_;
  std::vector<std::shared_ptr<Holder>> files_;
  std::vector<Entries> entries_{dedup::kShards};
  // By shard: all that the index has told this host to pull, also those still on their way or
  // overwritten since. A shard may move to another host without any failure, and must not forget.
  std::vector<std::vector<page::Fingerprint>> granted_{dedup::kShards};
  CondVar changed_;
  Semaphore serving_{kBatchesOnHost};
};

}  // namespace gangway::agent
