#pragma once

#include "agent/disks/parts.h"
#include "disks/sent_note.h"
#include "rack/pacer.h"

namespace gangway::agent {

// The connection that one domain's files cross, at their source. Loop only.
struct FileLink {
  // The destination may have to read a whole file, or wait for another move that brings it. A drain
  // ends a move that gets no further, and a connection closes if its peer dies.
  template <typename Reply>
  Task<Reply> ask(const google::protobuf::MessageLite& request) {
    Reply reply;
    const auto error = co_await try_await(connection->call<Reply>(request, 30 * 24h), reply);
    if (error) throw Error(failure.value_or(*error));
    co_return reply;
  }
  void fail(const Error& error);
  void check_not_failed() const;
  Task<proto::PulledBlocks> answer(const proto::PullBlocks& pull, net::Call& call);

  // The chunks of an open offer, as they were hashed.
  struct Offered {
    Buffer bytes;
    std::vector<size_t> places;  // in those bytes
    std::vector<disks::BlockDigests> blocks;
    Priority priority = Priority::kNormal;
    size_t pulled = 0;
  };

  DiskParts& parts;
  const std::string guest;
  net::ConnectionPtr connection{};
  std::shared_ptr<rack::Pacer> pacer{};
  std::shared_ptr<dedup::CoreTransferLog> core_transfers{};
  bool compresses = true;
  std::optional<Error> failure{};
  std::map<uint64_t, std::shared_ptr<Offered>> offers{};
  uint64_t last_offer = 0;
  proto::ChunksWritten written{};  // in all
  // By file, for its first copy: the room that it takes, and how much of it has been sent.
  struct Bulk {
    uint64_t bytes = 0, sent = 0;
  };
  std::map<int, Bulk> bulk{};
};

// The source's end of one open copy. It takes one call at a time, but different copies may run at
// once. After a throw the copy is broken, and the move must abort. Loop only.
class OutgoingCopy {
 public:
  OutgoingCopy(std::shared_ptr<FileLink> link, int index, disks::Place place, disks::Original file)
      : link_(std::move(link)), index_(index), place_(std::move(place)), file_(std::move(file)) {}

  int index() const { return index_; }  // in LibvirtDomain.local_files
  const disks::Place& place() const { return place_; }
  const disks::Original& file() const { return file_; }
  // Before the first send(). Each seal then brings that note up to date.
  void keep_note(Path path, bool is_qcow2) { note_.emplace(std::move(path), is_qcow2); }

  // Makes the copy equal to the file in these extents, which it reads after the call has begun. It
  // takes the file's size first, so growth need not be listed. Nothing crosses for a chunk that is
  // as it was.
  struct Sent {
    uint64_t read_bytes = 0;
    uint64_t changed_bytes = 0;  // of whole chunks
  };
  Task<Sent> send(disks::Extents extents, Priority priority = Priority::kNormal);
  Task<Sent> send_all();
  // The destination syncs its copy. Returns the root, or throws Error::kCorrupt if the two differ.
  Task<page::Digest> seal(Priority priority = Priority::kNormal, bool even_if_unchanged = false);
  // Reads the whole file again, and returns where it differs from what was sent. It needs neither
  // the connection nor the file's name.
  Task<disks::Extents> compare_frozen(std::function<void()> check_wanted);

 private:
  Task<Sent> send(disks::Extents extents, Priority priority, proto::AskGrant::Urgency urgency);
  Task<> send_zeros(disks::Ranges holes, Priority priority);
  Task<> send_batch(Chunks chunks, Priority priority, Sent& sent);
  void note_changed(disks::Range range);
  proto::OfferChunks new_offer(Priority priority);
  Task<proto::ChunksWritten> make(const proto::OfferChunks& offer);
  void add_zeros(disks::Range range, proto::OfferChunks& offer);

  const std::shared_ptr<FileLink> link_;
  DiskParts& parts_ = link_->parts;
  const int index_;
  const disks::Place place_;
  const disks::Original file_;
  uint64_t size_ = file_.facts().size();  // of the copy
  disks::ChunkTable table_;               // of what has been offered
  std::optional<page::Digest> root_;      // of the last seal
  bool has_offered_ = false;              // since then
  std::optional<disks::SentNote> note_;
  disks::Extents unnoted_;  // where table_ has changed since then
};

}  // namespace gangway::agent
