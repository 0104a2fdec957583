#include "dedup/resend_count.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <list>

#include "base/pool.h"
#include "page/chunk.h"
#include "rack/pacer.h"

namespace gangway::dedup {
namespace {

using Frame = proto::CoreTransfers::Frame;

constexpr size_t kSourcesAtOnce = 16;
constexpr size_t kMergedAtOnce = 4;  // of those, the ones whose fingerprints are needed
// From one source: enough for the fingerprints of some 50 GiB of pages that the rack has forgotten.
constexpr size_t kMaxMerged = 128 * kMiB;
constexpr size_t kMinCostOfReply = 16 * kKiB;
constexpr size_t kCostOfFrame = 100;

const char* cause(vault::Origin origin) {
  if (origin == kOriginOfChunks) return page::kResentChunks;
  switch (origin) {
    case vault::Origin::kCoreAfterLostHost:
      return "the host that had pulled it was lost";
    case vault::Origin::kCoreAfterDamage:
      return "its stored replicas were damaged";
    case vault::Origin::kCoreAfterLostStaging:
      return "its staged copy was damaged or erased from a full disk, or its guest was isolated";
    default:
      return "its first holder was unreachable, or had lost it, when it was claimed again";
  }
}

// The frames that the live hosts know of. Most are in two records, and are counted from one.
class RackRecord {
 public:
  RackRecord(RackPeers& peers, std::string gang) : peers_(peers), gang_(std::move(gang)) {}

  Task<> read(std::string host);  // what it has added since the last call
  bool knows(uint64_t frame) const { return places_.contains(frame); }
  const auto& chosen() const { return chosen_; }

 private:
  struct Place {
    uint32_t reply;  // an index in `chosen_`
    uint16_t bit;
    bool is_slow;  // its host
  };

  void flip(Place place) {
    char& byte = (*chosen_[static_cast<int>(place.reply)].mutable_bitmap())[place.bit / 8];
    byte = static_cast<char>(byte ^ 1 << place.bit % 8);
  }

  RackPeers& peers_;
  const std::string gang_;
  std::map<std::string, uint64_t> cursors_;
  absl::flat_hash_map<uint64_t, Place> places_;
  google::protobuf::RepeatedPtrField<proto::ChosenFrames> chosen_;
};

Task<> RackRecord::read(std::string host) {
  proto::ListCoreTransfers request;
  request.set_gang(gang_);
  for (bool is_last = false; !is_last;) {
    request.set_cursor(cursors_[host]);
    const auto reply = (co_await peers_.call<proto::CoreTransfers>(host, request)).body;
    if (std::cmp_greater(reply.frames_size(), CoreTransferLog::kFramesInReply))
      throw Error(Error::kInvalid, "{} listed too many frames at once", host);
    is_last = reply.cursor() == 0;
    cursors_[host] += reply.frames_size();
    if (reply.frames().empty()) break;
    Place place{static_cast<uint32_t>(chosen_.size()), 0, peers_.is_slow(host)};
    proto::ChosenFrames& chosen = *chosen_.Add();
    chosen.set_host(host);
    chosen.set_record(reply.record());
    chosen.set_cursor(request.cursor());
    chosen.mutable_bitmap()->resize((reply.frames_size() + 7) / 8);
    for (const Frame& frame : reply.frames()) {
      const auto [known, is_new] = places_.try_emplace(frame.id(), place);
      // Between equals half go to the later host, or the quicker would have to send all.
      const bool is_taken_over =
          !is_new && (known->second.is_slow != place.is_slow ? known->second.is_slow
                                                             : std::popcount(frame.id()) % 2 == 0);
      if (is_taken_over) flip(std::exchange(known->second, place));
      if (is_new || is_taken_over) flip(place);
      ++place.bit;
    }
  }
}

// Fingerprints cross the core only for the frames that the rack has forgotten, and usually there
// are none. If a source's list is too long to keep, it is ignored, and that source confirms
// nothing.
Task<> merge_source_log(net::Connection& source, const std::string& gang, const RackRecord& known,
                        Semaphore& merging, CoreTransferLog& record, proto::ResendCount& result) {
  size_t heard = 0;
  const auto ask = [&](const proto::ListSent& request) -> Task<proto::CoreTransfers> {
    proto::CoreTransfers reply = co_await source.call<proto::CoreTransfers>(request);
    heard += kMinCostOfReply + reply.ByteSizeLong() + kCostOfFrame * reply.frames_size();
    if (heard > kMaxMerged) throw Error(Error::kInvalid, "its list is too long");
    co_return reply;
  };
  Semaphore::Permit permit;
  std::vector<CoreTransfer> forgotten;
  proto::CoreTransfers listed;
  do {
    proto::ListSent request;
    request.mutable_list()->set_gang(gang);
    request.mutable_list()->set_cursor(listed.cursor());
    listed = co_await ask(request);
    for (const Frame& frame : listed.frames()) {
      if (!known.knows(frame.id())) request.mutable_list()->add_only(frame.id());
    }
    if (request.list().only().empty()) continue;
    if (!permit) permit = co_await merging.acquire();
    const proto::CoreTransfers named = co_await ask(request);
    for (const Frame& frame : named.frames()) {
      forgotten.push_back(
          {frame.id(), static_cast<vault::Origin>(frame.origin()),
           share_fingerprints({frame.fingerprints().begin(), frame.fingerprints().end()})});
    }
  } while (listed.cursor() != 0);
  for (CoreTransfer& core_transfer : forgotten) record.add(std::move(core_transfer));
  result.mutable_confirmed_moves()->MergeFrom(listed.moves());
  result.set_replica_pages_in_flight(result.replica_pages_in_flight() +
                                     listed.replica_pages_in_flight());
}

// Returns the moves whose sources answered for them.
Task<proto::ResendCount> merge_source_logs(rack::Member& member, const RackRecord& known,
                                           CoreTransferLog& record,
                                           const proto::CountResends& request) {
  proto::ResendCount result;
  Semaphore asking(kSourcesAtOnce);
  Semaphore merging(kMergedAtOnce);
  TaskGroup all;
  for (const proto::CountResends::Source& source : request.sources()) {
    all.start([&]() -> Task<> {
      net::ConnectionPtr connection;
      try {
        connection =
            co_await rack::Pacer::dial(member, source.rack(), source.name(), source.address());
        const Semaphore::Permit permit = co_await asking.acquire();
        rack::Pacer::attach(member, *connection);
        co_await merge_source_log(*connection, request.gang(), known, merging, record, result);
        result.add_answered_sources(source.name());
      } catch (const Error& error) {
        spdlog::warn("asking {} what it sent: {} (drain={})", source.name(), error.what(),
                     request.gang());
      }
      if (connection) connection->close("it has been asked");
    });
  }
  co_await all.join();
  co_return result;
}

// Nearly all fingerprints are single. So only those that share a bit of a filter are sorted.
proto::ResendCount count_repeated(const std::list<Frame>& frames) {
  constexpr size_t kBitsForEach = 16;
  size_t count = 1;
  for (const Frame& frame : frames) count += frame.fingerprints_size();
  const int width = std::bit_width(kBitsForEach * count);
  const auto bit_of = [&](page::Fingerprint each) {
    return each * 0x9e37'79b9'7f4a'7c15 >> (64 - width);
  };
  std::vector<bool> seen(size_t{1} << width), shared(seen.size());
  for (const Frame& frame : frames) {
    for (const page::Fingerprint each : frame.fingerprints())
      (seen[bit_of(each)] ? shared : seen)[bit_of(each)] = true;
  }
  std::vector<std::pair<page::Fingerprint, vault::Origin>> suspects;
  for (const Frame& frame : frames) {
    for (const page::Fingerprint each : frame.fingerprints()) {
      if (shared[bit_of(each)])
        suspects.emplace_back(each, static_cast<vault::Origin>(frame.origin()));
    }
  }
  std::ranges::sort(suspects);
  proto::ResendCount reply;
  for (size_t i = 1; i < suspects.size(); ++i) {
    if (suspects[i].first == suspects[i - 1].first)
      ++(*reply.mutable_resent())[cause(suspects[i].second)];
  }
  return reply;
}

}  // namespace

Task<proto::ResendCount> count_resends(rack::Member& member, RackPeers& peers,
                                       CoreTransferLog& record, proto::CountResends request) {
  std::vector<std::string> hosts = peers.names();
  RackRecord known(peers, request.gang());
  co_await for_each_index(hosts.size(), hosts.size(),
                          [&](size_t i) { return known.read(hosts[i]); });
  proto::ResendCount all = co_await merge_source_logs(member, known, record, request);
  co_await known.read(peers.own_name());

  // The count lasts as long as its slowest part.
  std::erase_if(hosts, [&](auto& host) { return host != peers.own_name() && peers.is_slow(host); });
  proto::CountPart question;
  question.set_gang(request.gang());
  question.set_parts(hosts.size());
  for (const proto::ChosenFrames& chosen : known.chosen()) {
    if (chosen.bitmap().find_first_not_of('\0') != std::string::npos)
      *question.add_chosen() = chosen;
  }
  co_await for_each_index(hosts.size(), hosts.size(), [&](size_t i) -> Task<> {
    proto::CountPart own = question;
    own.set_part(i);
    const auto part = (co_await peers.call<proto::ResendCount>(hosts[i], own)).body;
    for (const auto& [cause, pages] : part.resent()) (*all.mutable_resent())[cause] += pages;
  });
  co_return all;
}

Task<proto::ResendCount> count_part(RackPeers& peers, const proto::CountPart& request) {
  constexpr size_t kCallsAtOnce = 32;
  std::list<Frame> frames;
  const size_t calls = request.chosen_size();
  co_await for_each_index(calls, kCallsAtOnce, [&](size_t i) -> Task<> {
    proto::ListPart list;
    list.set_gang(request.gang());
    list.set_part(request.part());
    list.set_parts(request.parts());
    *list.mutable_chosen() = request.chosen(static_cast<int>(i));
    auto reply = co_await peers.call<proto::CoreTransfers>(list.chosen().host(), list);
    for (Frame& frame : *reply.body.mutable_frames()) frames.push_back(std::move(frame));
  });
  co_return co_await compute().run([&] { return count_repeated(frames); });
}

}  // namespace gangway::dedup
