#include "dedup/resend_count.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/pool.h"
#include "page/chunk.h"
#include "rack/pacer.h"

namespace gangway::dedup {
namespace {

using Frame = proto::CoreTransfers::Frame;
using FrameIds = absl::flat_hash_set<uint64_t>;

constexpr size_t kSourcesAtOnce = 4;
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

// Visits each frame that the live hosts know of, once, and returns them all.
Task<FrameIds> read_record(RackPeers& peers, const proto::ListCoreTransfers& request,
                           const std::function<void(const Frame&)>& visit) {
  FrameIds seen;
  TaskGroup all;
  for (const std::string& host : peers.names()) {
    all.start([&, host, request = request]() mutable -> Task<> {
      do {
        const auto reply = (co_await peers.call<proto::CoreTransfers>(host, request)).body;
        for (const Frame& frame : reply.frames()) {
          if (seen.insert(frame.id()).second) visit(frame);
        }
        request.set_cursor(reply.cursor());
      } while (request.cursor() != 0);
    });
  }
  co_await all.join();
  co_return seen;
}

// Fingerprints cross the core only for the frames that the rack has forgotten, and usually there
// are none. If a source's list is too long to keep, it is ignored, and that source confirms
// nothing.
Task<> merge_source_log(net::Connection& source, const std::string& gang, const FrameIds& known,
                        CoreTransferLog& record, proto::ResendCount& result) {
  size_t heard = 0;
  const auto ask = [&](const proto::ListSent& request) -> Task<proto::CoreTransfers> {
    proto::CoreTransfers reply = co_await source.call<proto::CoreTransfers>(request);
    heard += kMinCostOfReply + reply.ByteSizeLong() + kCostOfFrame * reply.frames_size();
    if (heard > kMaxMerged) throw Error(Error::kInvalid, "its list is too long");
    co_return reply;
  };
  std::vector<CoreTransfer> forgotten;
  proto::CoreTransfers listed;
  do {
    proto::ListSent request;
    request.mutable_list()->set_gang(gang);
    request.mutable_list()->set_cursor(listed.cursor());
    listed = co_await ask(request);
    for (const Frame& frame : listed.frames()) {
      if (!known.contains(frame.id())) request.mutable_list()->add_only(frame.id());
    }
    if (request.list().only().empty()) continue;
    request.mutable_list()->set_parts(1);
    const proto::CoreTransfers named = co_await ask(request);
    for (const Frame& frame : named.frames()) {
      forgotten.push_back(
          {frame.id(), static_cast<vault::Origin>(frame.origin()),
           share_fingerprints({frame.fingerprints().begin(), frame.fingerprints().end()})});
    }
  } while (listed.cursor() != 0);
  for (CoreTransfer& core_transfer : forgotten) record.add(std::move(core_transfer));
  result.mutable_confirmed_moves()->MergeFrom(listed.moves());
}

}  // namespace

Task<proto::ResendCount> merge_source_logs(rack::Member& member, RackPeers& peers,
                                           CoreTransferLog& record, proto::CountResends request) {
  proto::ListCoreTransfers ids;
  ids.set_gang(request.gang());
  const FrameIds known = co_await read_record(peers, ids, [](const Frame&) {});

  proto::ResendCount result;
  Semaphore asking(kSourcesAtOnce);
  TaskGroup all;
  for (const proto::CountResends::Source& source : request.sources()) {
    all.start([&]() -> Task<> {
      net::ConnectionPtr connection;
      try {
        connection =
            co_await rack::Pacer::dial(member, source.rack(), source.name(), source.address());
        const Semaphore::Permit permit = co_await asking.acquire();
        rack::Pacer::attach(member, *connection);
        co_await merge_source_log(*connection, request.gang(), known, record, result);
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

Task<proto::ResendCount> count_resends(RackPeers& peers, std::string gang) {
  const std::vector<std::string> hosts = peers.names();
  proto::ListCoreTransfers request;
  request.set_gang(gang);
  request.set_parts(hosts.size());
  request.set_part(std::ranges::find(hosts, peers.own_name()) - hosts.begin());

  std::vector<std::pair<page::Fingerprint, vault::Origin>> core_transfers;
  co_await read_record(peers, request, [&](const Frame& frame) {
    for (const page::Fingerprint fingerprint : frame.fingerprints()) {
      core_transfers.emplace_back(fingerprint, static_cast<vault::Origin>(frame.origin()));
    }
  });

  co_return co_await compute().run([&] {
    std::ranges::sort(core_transfers);
    proto::ResendCount reply;
    for (size_t i = 1; i < core_transfers.size(); ++i) {
      if (core_transfers[i].first == core_transfers[i - 1].first) {
        ++(*reply.mutable_resent())[cause(core_transfers[i].second)];
      }
    }
    return reply;
  });
}

}  // namespace gangway::dedup
