#include "agent/disks/rack_chunks.h"

#include <absl/cleanup/cleanup.h>

#include <numeric>

#include "base/lists.h"
#include "dedup/verified_pages.h"

namespace gangway::agent {
namespace {

using dedup::select;
using disks::kChunkBytes;

// Pages get so far only after as many collisions in a row. So a chunk is not taken for a page.
constexpr uint32_t kNaming = page::Fingerprinter::kMaxAttempts - 1;
constexpr int kMaxTries = 4;  // then a chunk is pulled, whoever else claims to have it
constexpr Duration kLongestWaitInFetch = 5s;

}  // namespace

// Gets the chunks of one demand. Each goes its own way, and is written when it comes.
class RackChunks::Errand {
 public:
  Errand(RackChunks& host, Demand demand)
      : host_(host),
        demand_(std::move(demand)),
        fingerprints_(host.fingerprints_of(demand_.file->dedup_domain, demand_.digests)) {}

  // Whoever waits for a chunk that has not come must now get it otherwise.
  ~Errand() {
    for (const uint32_t i : listed_) host_.shard_for(fingerprints_[i]).erase(fingerprints_[i]);
    host_.changed_.notify();
  }

  Task<> run() {
    Indexes all(fingerprints_.size());
    std::iota(all.begin(), all.end(), 0);
    return look_here(std::move(all), kMaxTries);
  }
  size_t resent() const { return resent_; }

 private:
  Task<> look_here(Indexes which, int tries) {
    if (which.empty()) co_return;
    if (tries == 0) co_return co_await pull(std::move(which));
    Indexes here, elsewhere;
    for (const uint32_t i : which) {
      const Entry entry{demand_.file.get(), demand_.chunks[i]};
      const bool is_new =
          host_.shard_for(fingerprints_[i]).try_emplace(fingerprints_[i], entry).second;
      (is_new ? elsewhere : here).push_back(i);
    }
    listed_.insert(elsewhere.begin(), elsewhere.end());
    TaskGroup both;
    both.start(or_give_up(claim(std::move(elsewhere), std::nullopt, tries)));
    both.start(or_give_up(copy(std::move(here), tries)));
    co_await both.join();
  }

  // A failed part's chunks stay listed until the others have ended, so those must not wait on.
  Task<> or_give_up(Task<> part) {
    const auto error = co_await try_await(std::move(part));
    if (!error) co_return;
    if (!failure_) failure_ = error;
    host_.changed_.notify();
    throw Error(*error);
  }

  void check_wanted() const {
    if (failure_) throw Error(*failure_);
    if (demand_.is_abandoned()) throw Error(Error::kConflict, "its move has ended");
  }

  Task<> copy(Indexes which, int tries) {
    if (which.empty()) co_return;
    const std::vector<page::Fingerprint> wanted = select(fingerprints_, which);
    while (host_.has_any_in(Entry::kPulling, wanted) ||
           host_.has_any_in(Entry::kFetching, wanted)) {
      check_wanted();
      co_await host_.changed_.wait(now() + 1s);
    }
    const Found found = co_await host_.read(demand_.file->dedup_domain, wanted,
                                            [&](uint32_t k, const page::Digest& digest) {
                                              return digest == demand_.digests[which[k]];
                                            });
    const Indexes lacking = co_await take(which, found);
    missed_.insert(lacking.begin(), lacking.end());
    co_await look_here(lacking, tries - 1);
  }

  Task<> claim(Indexes which, std::optional<dedup::HolderMiss> miss, int tries) {
    if (which.empty()) co_return;
    dedup::DedupSession& session = *host_.session_;
    if (tries == 0 || session.gang().dedup() != proto::Gang::RACK)
      co_return co_await pull(std::move(which));
    set_state(which, Entry::kPulling);
    Indexes own;
    std::map<std::pair<std::string, uint64_t>, std::pair<Indexes, dedup::HolderMiss>> theirs;
    const auto on_answers = [&](std::span<const dedup::Answer> answers, uint64_t view) {
      for (const dedup::Answer& answer : answers) {
        if (answer.holder.empty() || answer.holder == session.host()) {
          own.push_back(which[answer.index]);
          if (!answer.holder.empty()) missed_.insert(own.back());
          const page::Fingerprint granted = fingerprints_[own.back()];
          host_.granted_[dedup::shard_of(granted)].push_back(granted);
          continue;
        }
        auto& [indexes, named] = theirs[{std::string(answer.holder), view}];
        indexes.push_back(which[answer.index]);
        named.holder = answer.holder;
        named.view = view;
        named.generations.push_back(answer.generation);
      }
    };
    co_await session.client().claim(select(fingerprints_, which), miss ? &*miss : nullptr,
                                    demand_.is_abandoned, on_answers);
    TaskGroup all;
    for (auto& [key, part] : theirs) all.start(or_give_up(fetch(part.first, part.second, tries)));
    all.start(or_give_up(pull(std::move(own))));
    co_await all.join();
  }

  Task<> fetch(Indexes which, dedup::HolderMiss named, int tries) {
    set_state(which, Entry::kFetching);
    proto::FetchChunks request;
    request.set_gang(host_.session_->gang().id());
    request.set_dedup_domain(demand_.file->dedup_domain);
    for (const uint32_t i : which) {
      request.add_fingerprints(fingerprints_[i]);
      request.add_proofs(
          disks::proof_of_digest(demand_.digests[i], host_.session_->host(), named.holder));
    }
    dedup::RackPeers& peers = host_.session_->peers();
    net::WithPayload<proto::FetchedChunks> reply;
    do {
      check_wanted();
      reply = {};
      if (!peers.is_live(named.holder)) break;
      co_await try_await(peers.call<proto::FetchedChunks>(named.holder, request, /*in_bulk=*/true),
                         reply);
    } while (reply.body.is_pulling());
    const Indexes lacking = co_await take(
        which, {{reply.body.which().begin(), reply.body.which().end()}, reply.payload});
    const std::vector<uint16_t> generations = std::exchange(named.generations, {});
    for (const uint32_t i : lacking)
      named.generations.push_back(generations[std::ranges::find(which, i) - which.begin()]);
    missed_.insert(lacking.begin(), lacking.end());
    co_await claim(lacking, std::move(named), tries - 1);
  }

  // Returns those that are still lacking. A neighbour may have sent anything.
  Task<Indexes> take(Indexes asked, Found found) {
    if (found.which.empty() || found.bytes.size() != found.which.size() * kChunkBytes ||
        std::ranges::adjacent_find(found.which, std::greater_equal()) != found.which.end() ||
        found.which.back() >= asked.size()) {
      co_return asked;
    }
    Indexes taken = select(asked, found.which);
    const Indexes wrong = co_await demand_.take(taken, found.bytes);
    std::erase_if(taken, [&](uint32_t i) { return has(wrong, i); });
    set_state(taken, Entry::kWritten);
    std::erase_if(asked, [&](uint32_t i) { return has(taken, i); });
    co_return asked;
  }

  Task<> pull(Indexes which) {
    if (which.empty()) co_return;
    std::ranges::sort(which);
    co_await demand_.pull(which);
    resent_ += std::ranges::count_if(which, [this](uint32_t i) { return missed_.contains(i); });
    set_state(which, Entry::kWritten);
  }

  void set_state(const Indexes& which, Entry::State state) {
    for (const uint32_t i : which) {
      if (!listed_.contains(i)) continue;
      host_.shard_for(fingerprints_[i]).at(fingerprints_[i]).state = state;
      if (state == Entry::kWritten) listed_.erase(i);
    }
    host_.changed_.notify();
  }

  RackChunks& host_;
  const Demand demand_;
  const std::vector<page::Fingerprint> fingerprints_;
  std::set<uint32_t> listed_;  // their entries are this errand's, until they are written
  std::set<uint32_t> missed_;  // the host that had claimed them did not have them
  size_t resent_ = 0;
  std::optional<Error> failure_;
};

Task<size_t> RackChunks::get(Demand demand) {
  Errand errand(*this, std::move(demand));
  co_await errand.run();
  co_return errand.resent();
}

std::shared_ptr<RackChunks::Holder> RackChunks::add_file(std::string dedup_domain,
                                                         disks::Image image) {
  const struct stat status = image.status();
  const std::pair id(status.st_dev, status.st_ino);
  for (const std::shared_ptr<Holder>& file : files_) {
    if (file->image && file->id == id && file->dedup_domain == dedup_domain) return file;
  }
  return files_.emplace_back(std::make_shared<Holder>(
      std::move(dedup_domain), id, std::make_shared<disks::Image>(std::move(image))));
}

// A file that has been removed keeps its room for as long as it is open.
Task<> RackChunks::run() {
  session_->list_chunks = [this](size_t shard, proto::ShardContents& listed) {
    listed.mutable_stored()->Add(granted_[shard].begin(), granted_[shard].end());
    for (const auto& [fingerprint, entry] : entries_[shard]) {
      if (entry.state == Entry::kWritten) listed.add_resident(fingerprint);
    }
  };
  const absl::Cleanup unlist = [this] { session_->list_chunks = nullptr; };
  for (; !session_->stopped(); co_await sleep(1s)) {
    for (const std::shared_ptr<Holder>& file : std::vector(files_)) {
      std::shared_ptr<const disks::Image> image = file->image;
      if (!image || co_await parts_.on_disk([&] { return image->status().st_nlink > 0; })) continue;
      file->image.reset();
      co_await parts_.on_disk([&] { image.reset(); });
    }
  }
}

std::vector<page::Fingerprint> RackChunks::fingerprints_of(
    const std::string& dedup_domain, std::span<const page::Digest> digests) const {
  std::vector<page::Fingerprint> fingerprints;
  std::ranges::transform(digests, std::back_inserter(fingerprints),
                         session_->fingerprinter(dedup_domain, kNaming));
  return fingerprints;
}

bool RackChunks::has_any_in(Entry::State state, std::span<const page::Fingerprint> fingerprints) {
  return std::ranges::any_of(fingerprints, [&](page::Fingerprint fingerprint) {
    const Entries& shard = shard_for(fingerprint);
    const auto entry = shard.find(fingerprint);
    return entry != shard.end() && entry->second.state == state;
  });
}

// It forgets a chunk that has been overwritten.
Task<RackChunks::Found> RackChunks::read(
    std::string dedup_domain, std::vector<page::Fingerprint> fingerprints,
    std::function<bool(uint32_t, const page::Digest&)> is_wanted) {
  Indexes listed;
  std::vector<std::pair<std::shared_ptr<const disks::Image>, Chunks>> reads;
  for (uint32_t i = 0; i < fingerprints.size(); ++i) {
    Entries& shard = shard_for(fingerprints[i]);
    const auto found = shard.find(fingerprints[i]);
    if (found == shard.end() || found->second.state != Entry::kWritten) continue;
    const Holder& file = *found->second.file;
    if (file.dedup_domain != dedup_domain) continue;
    if (!file.image) {
      shard.erase(found);
      continue;
    }
    listed.push_back(i);
    if (reads.empty() || reads.back().first != file.image) reads.emplace_back(file.image, Chunks());
    reads.back().second.push_back(found->second.chunk);
  }
  const Buffer bytes(listed.size() * kChunkBytes);
  const auto read_all = [reads, bytes] {
    MutableBytes rest = bytes.span();
    for (const auto& [image, chunks] : reads) {
      image->read(chunks, disks::kLargestFile, rest);
      rest = rest.subspan(chunks.size() * kChunkBytes);
    }
  };
  if (reads.empty()) co_return Found();
  const auto error = co_await try_await(
      parts_.on_arrivals_disk(read_all, DiskParts::in_bulk(*reads[0].first, bytes.size())));
  Found found;
  Indexes intact;
  const page::Fingerprinter fingerprinter = session_->fingerprinter(dedup_domain, kNaming);
  const auto keep_right_ones = [&] {
    const std::vector<disks::ChunkHashes> hashes = disks::hash_chunks(bytes.span());
    for (size_t k = 0; k < listed.size(); ++k) {
      if (fingerprinter(hashes[k].digest) == fingerprints[listed[k]]) intact.push_back(listed[k]);
      if (!is_wanted(listed[k], hashes[k].digest)) continue;
      std::memmove(bytes.data() + found.which.size() * kChunkBytes, bytes.data() + k * kChunkBytes,
                   kChunkBytes);
      found.which.push_back(listed[k]);
    }
  };
  if (!error) co_await compute().run(keep_right_ones);
  for (const uint32_t i : listed) {
    Entries& shard = shard_for(fingerprints[i]);
    const auto entry = has(intact, i) ? shard.end() : shard.find(fingerprints[i]);
    if (entry != shard.end() && entry->second.state == Entry::kWritten) shard.erase(entry);
  }
  found.bytes = bytes.slice(0, found.which.size() * kChunkBytes);
  co_return found;
}

Task<proto::FetchedChunks> RackChunks::serve(const proto::FetchChunks& request, net::Call& call) {
  const auto permits = [&](const proto::GangAccess& access) {
    return std::ranges::any_of(access.hosts(), [&](const proto::GangAccess::Host& host) {
      return host.name() == call.caller().name && has(host.dedup_domains(), request.dedup_domain());
    });
  };
  if (!permits(*co_await parts_.host.member.permissions().get(request.gang(), permits))) {
    throw Error(Error::kDenied, "drain {} moves no guest to {} that shares those chunks",
                request.gang(), call.caller().name);
  }
  const std::vector wanted(request.fingerprints().begin(), request.fingerprints().end());
  if (wanted.size() > kChunksInBatch || request.proofs_size() != request.fingerprints_size())
    throw Error(Error::kInvalid, "that is not one batch of chunks");
  proto::FetchedChunks reply;
  reply.set_is_pulling(!co_await changed_.until(
      [&] { return !has_any_in(Entry::kPulling, wanted); }, now() + kLongestWaitInFetch));
  if (reply.is_pulling()) co_return reply;
  const Semaphore::Permit turn = co_await serving_.acquire();
  const auto is_proven = [&](uint32_t i, const page::Digest& digest) {
    return request.proofs(i) ==
           disks::proof_of_digest(digest, call.caller().name, session_->host());
  };
  const Found found = co_await read(request.dedup_domain(), wanted, is_proven);
  reply.mutable_which()->Assign(found.which.begin(), found.which.end());
  call.reply_payload = found.bytes;
  co_return reply;
}

}  // namespace gangway::agent
