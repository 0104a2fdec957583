#pragma once

#include "agent/disks/rack_chunks.h"

namespace gangway::agent {

// Where one domain's files come from, and for which gang.
struct FileSource {
  net::ConnectionPtr connection;
  std::string guest;
  std::string dedup_domain;
  std::shared_ptr<dedup::DedupSession> session{};
  std::shared_ptr<RackChunks> rack{};  // null if its chunks are not shared
  bool is_staging = false;
};

// Throws Error::kInvalid unless it is one batch of chunks and zeros, all inside its file.
void check_offer(const proto::OfferChunks& offer);

// The destination's end of one open copy. It hashes each chunk that it writes, or finds in the
// hint, so its table says what the file holds. The source may be hostile. After a throw the copy is
// broken. Loop only.
class IncomingCopy {
 public:
  // The hint, made ready on a disk's thread.
  struct Start {
    Start(const disks::Place& hint, const File& found, Path path, proto::FileFacts facts);

    disks::Place hint;
    std::shared_ptr<const disks::Copy> copy;
    disks::ChunkTable table;
    std::shared_ptr<const disks::Image> old_copy;  // from before the domain left this host
  };
  IncomingCopy(DiskParts& parts, FileSource source, int index, Start start);
  // Until the first seal, it looks for chunks in the rack, and lets others find those that it gets.
  void share(disks::Image reader);

  int index() const { return index_; }  // in LibvirtDomain.local_files
  const disks::Copy& copy() const { return *copy_; }
  const proto::ChunksWritten& written() const { return written_; }  // in all

  // The source's calls.
  Task<proto::ChunksWritten> take(const proto::OfferChunks& offer);
  Task<> seal(const proto::SealCopy& request);

  // Refuses all further writes, and returns the root. Throws unless the last call was a seal.
  page::Digest freeze();
  // Gives it its owner and that name, unless a file has the name. It is then no hint any more.
  Task<bool> name_as(std::function<disks::Place()> place);
  Task<> discard();  // the hint

 private:
  struct Lack;
  struct Batch;

  Task<> apply(const proto::OfferChunks& offer, Batch& batch);
  DiskParts::Access access_for(const Batch& batch, size_t chunks) const;
  Task<> resize(uint64_t size, Priority priority);
  Task<> zero(const proto::OfferChunks& offer, Priority priority);
  Task<> read_hint(Batch& batch);
  Task<> read_old_copy(Batch& batch);
  Task<std::vector<page::Digest>> read_earlier(Batch& batch, RackChunks::Indexes which,
                                               std::shared_ptr<const disks::Image> from);
  Task<> pull(Batch& batch, RackChunks::Indexes which);
  void log_arrival(std::span<const page::Hashes> claimed, size_t wire_bytes);
  Task<RackChunks::Indexes> accept(Batch& batch, RackChunks::Indexes which, Buffer bytes);

  DiskParts& parts_;
  const FileSource source_;
  const int index_;
  const disks::Place hint_;
  const std::shared_ptr<const disks::Copy> copy_;
  disks::ChunkTable table_;
  std::shared_ptr<const disks::Image> old_copy_;  // until the first seal
  uint64_t size_ = copy_->facts().size();
  Semaphore resizing_;
  std::shared_ptr<RackChunks::Holder> holder_;  // while it shares

  enum class State { kOpen, kSealing, kSealed, kFrozen, kBroken };
  State state_ = State::kOpen;
  bool was_sealed_ = false;
  size_t open_offers_ = 0;
  page::Digest root_;
  proto::ChunksWritten written_;
};

}  // namespace gangway::agent
