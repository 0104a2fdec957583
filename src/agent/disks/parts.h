#pragma once

#include "agent/disks/disk_queue.h"
#include "agent/domains/libvirt.h"
#include "disks/image.h"
#include "move/host.h"
#include "transfer/codec_policy.h"

namespace gangway::agent {

// A file is read, sent and written in batches of chunks. journal/local-disks.md has the numbers.
constexpr size_t kChunksInBatch = 32;
constexpr size_t kBatchesAtOnce = 12;  // of one file
constexpr size_t kBatchesOnHost = 48;  // each way, beside urgent ones
constexpr size_t kMaxZeroRangesInOffer = 1024;

using Chunks = std::vector<uint64_t>;  // their numbers, ascending

// Calls `visit` for all of those chunks, in several batches at once.
Task<> for_each_batch(disks::Ranges ranges, std::function<Task<>(Chunks)> visit);

void add(const proto::ChunksWritten& some, proto::ChunksWritten& sum);
void add(const proto::ChunksWritten& some, proto::PageCounts& sum);

std::vector<page::Digest> unpack_digests(std::string_view packed);  // of at most one batch

// What the copies of local files share on one host. It lives as long as the loop runs. Loop only.
class DiskParts {
 public:
  DiskParts(move::Host& host, guest::DomainHost& domains, Path run_dir)
      : host(host),
        libvirt(domains),
        directories(domains.disk_directories()),
        run_dir(std::move(run_dir)) {}

  // Runs work that waits for a disk. A slow one must not take the threads that pauses need.
  template <typename Work>
  Task<std::invoke_result_t<Work>> on_disk(Work work, Priority priority = Priority::kNormal) {
    Semaphore::Permit permit;
    if (priority == Priority::kNormal) permit = co_await threads_.acquire();
    co_return co_await blocking().run(std::move(work), priority);
  }
  // The same for a batch of chunks. Those of a first copy or a check wait their turn in `queue`. A
  // later round does not, since its own guest's pause may be waiting for it.
  struct Access {
    Priority priority = Priority::kNormal;
    size_t bulk_bytes = 0;
    dev_t disk = 0;
  };
  static Access in_bulk(const disks::Image& image, size_t bytes) {
    return {.bulk_bytes = bytes, .disk = image.disk()};
  }
  Task<> on_chunks(std::function<void()> work, Access access);
  // The same at a destination, which another host may replace: it throws Error::kNoRoom if the work
  // fails, or if the disk hangs. So the work must own all that it uses.
  Task<> on_arrivals_disk(std::function<void()> work, Access access);

  // These two read a whole file for that guest's move, until `check_wanted` throws. The first is
  // for a copy, and the second for a read-only file, whose digest the host remembers.
  struct Content {
    uint64_t size = 0;
    disks::ChunkTable table;
  };
  Task<Content> read_all(std::string guest, const disks::Image& image,
                         std::function<void()> check_wanted);
  Task<std::string> known_digest(std::string guest, Path path, std::function<void()> check_wanted);

  // A drain gives up unless its moves get further.
  void note_work(const std::string& guest);
  const std::map<std::string, Time>& worked_at() const { return worked_at_; }  // by guest

  void note_new_hints() {
    has_new_hints = true;
    host.member.changed().notify();
  }
  bool has_new_hints = false;  // since they were last looked for
  // By gang: the read-only files that it has staged, which other domains need not stage again.
  std::map<std::string, std::set<std::string>> staged;

  move::Host& host;
  Libvirt libvirt;
  const disks::Directories directories;
  const Path run_dir;
  DiskQueue queue;
  // Of all moves, for their memory. A first copy's batch keeps its turn while a pause holds it
  // back.
  struct Turns {
    Semaphore of_first_copies{kBatchesOnHost};
    Semaphore of_later_rounds{kBatchesOnHost / 2};
    Task<Semaphore::Permit> acquire(bool is_first_copy) {
      return (is_first_copy ? of_first_copies : of_later_rounds).acquire();
    }
  };
  Turns leaving_batches, arriving_batches;
  transfer::CodecPolicy codec_across_core, codec_in_rack;

 private:
  Semaphore threads_{16};
  Semaphore checked_batches_{2 * kBatchesAtOnce};
  std::map<std::string, Time> worked_at_;
};

}  // namespace gangway::agent
