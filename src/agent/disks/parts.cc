#include "agent/disks/parts.h"

namespace gangway::agent {

// A batch is read by one thread, one run after the other. So scattered chunks make small batches,
// and the few of a pause are read side by side.
Task<> for_each_batch(disks::Ranges ranges, std::function<Task<>(Chunks)> visit) {
  constexpr size_t kMostRunsInBatch = 8;
  const size_t most_runs = std::min(ranges.size() / kBatchesAtOnce + 1, kMostRunsInBatch);
  auto next = ranges.begin();
  TaskGroup all;
  for (size_t i = 0; i < kBatchesAtOnce && next != ranges.end(); ++i) {
    all.start([&]() -> Task<> {
      while (next != ranges.end() && !all.failed()) {
        Chunks batch;
        for (size_t runs = 0;
             next != ranges.end() && runs < most_runs && batch.size() < kChunksInBatch;) {
          batch.push_back(next->first++);
          if (next->first == next->end) ++next, ++runs;
        }
        co_await visit(std::move(batch));
      }
    });
  }
  co_await all.join();
}

void add(const proto::ChunksWritten& some, proto::ChunksWritten& sum) {
  sum.set_bytes(sum.bytes() + some.bytes());
  sum.set_resent_bytes(sum.resent_bytes() + some.resent_bytes());
}

void add(const proto::ChunksWritten& some, proto::PageCounts& sum) {
  sum.set_disk_bytes(sum.disk_bytes() + some.bytes());
  sum.set_disk_bytes_resent(sum.disk_bytes_resent() + some.resent_bytes());
}

std::vector<page::Digest> unpack_digests(std::string_view packed) {
  if (packed.size() % sizeof(page::Digest) != 0 ||
      packed.size() > kChunksInBatch * sizeof(page::Digest)) {
    throw Error(Error::kInvalid, "those are not the digests of one batch of chunks");
  }
  std::vector<page::Digest> digests;
  for (size_t at = 0; at < packed.size(); at += sizeof(page::Digest))
    digests.push_back(load<page::Digest>(&as_bytes(packed)[at]));
  return digests;
}

Task<> DiskParts::on_chunks(std::function<void()> work, Access access) {
  const auto timed = [&] {
    const Time began = now();
    work();
    return now() - began;
  };
  const auto request = [&] { return on_disk(timed, access.priority); };
  if (access.bulk_bytes > 0) co_return co_await queue.run(access.disk, access.bulk_bytes, request);
  co_await request();
}

Task<> DiskParts::on_arrivals_disk(std::function<void()> work, Access access) {
  constexpr Duration kTimeout = 90s;  // a drain gives up after 2 minutes
  struct Job {
    bool is_done = false;
    std::optional<Error> error;
    CondVar ended;
  };
  const auto job = std::make_shared<Job>();
  spawn("using a disk", [this, job, work = std::move(work), access]() -> Task<> {
    job->error = co_await try_await(on_chunks(std::cref(work), access));
    job->is_done = true;
    job->ended.notify();
  });
  if (!co_await job->ended.until([&] { return job->is_done; }, now() + kTimeout)) {
    throw Error(Error::kNoRoom, "the disk of {} is too slow: one step has taken it over {} s",
                host.member.name(), kTimeout / 1s);
  }
  if (job->error) throw Error(Error::kNoRoom, "{} {}", host.member.name(), job->error->what());
}

Task<DiskParts::Content> DiskParts::read_all(std::string guest, const disks::Image& image,
                                             std::function<void()> check_wanted) {
  uint64_t size = 0;
  const disks::Ranges data = co_await on_disk([&] {
    size = image.file().size();
    return image.data_in({0, disks::chunks_for(size)});
  });
  disks::ChunkTable table;
  co_await for_each_batch(data, [&](Chunks chunks) -> Task<> {
    const Semaphore::Permit turn = co_await checked_batches_.acquire();
    check_wanted();
    const Buffer bytes(chunks.size() * disks::kChunkBytes);
    co_await on_chunks([&] { image.read(chunks, size, bytes.span()); },
                       in_bulk(image, bytes.size()));
    const auto hashes = co_await compute().run([&] { return disks::hash_chunks(bytes.span()); });
    for (size_t i = 0; i < chunks.size(); ++i) table.set(chunks[i], hashes[i].digest);
    note_work(guest);
  });
  co_return Content{size, std::move(table)};
}

Task<std::string> DiskParts::known_digest(std::string guest, Path path,
                                          std::function<void()> check_wanted) {
  const auto poll = [&](guest::DomainHost& domains) { return domains.digest_of(path); };
  for (int percent = 0;; co_await sleep(20ms)) {
    const guest::DomainHost::Reading reading = co_await libvirt.peek(poll);
    if (reading.digest && reading.digest->empty())
      throw Error(Error::kFailed, "{} cannot read {:.200}", host.member.name(), path.string());
    if (reading.digest) co_return *reading.digest;
    if (std::exchange(percent, reading.percent) != reading.percent) note_work(guest);
    check_wanted();
  }
}

void DiskParts::note_work(const std::string& guest) {
  std::erase_if(worked_at_, [](const auto& each) { return now() > each.second + 10min; });
  worked_at_[guest] = now();
}

}  // namespace gangway::agent
