#include "dedup/resend_count.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/pool.h"
#include "rack/pacer.h"

namespace gangway::dedup {
namespace {

using Frame = proto::Crossings::Frame;
using FrameIds = absl::flat_hash_set<uint64_t>;

constexpr size_t kSourcesAtOnce = 4;  // their handshakes ask no grant
// From one source: enough for the names of some 50 GiB of pages that the rack has forgotten.
constexpr size_t kMaxRecalled = 128 * kMiB;
constexpr size_t kMinCostOfReply = 16 * kKiB;
constexpr size_t kCostOfFrame = 100;

const char* cause(vault::Origin origin) {
  switch (origin) {
    case vault::Origin::kCoreAfterLostHost:
      return "the host that had pulled it was lost";
    case vault::Origin::kCoreAfterDamage:
      return "its stored replicas were damaged";
    default:
      return "its first holder was away, or had lost it, when it was claimed again";
  }
}

// Visits each frame that the live hosts know of, once, and returns them all.
Task<FrameIds> read_record(RackPeers& peers, const proto::ListCrossings& request,
                           const std::function<void(const Frame&)>& visit) {
  FrameIds seen;
  Group all;
  for (const std::string& host : peers.names()) {
    all.start([&, host, request = request]() mutable -> Task<> {
      do {
        const auto reply = (co_await peers.call<proto::Crossings>(host, request)).body;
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
                        CoreTransferLog& record, proto::TallyReply& result) {
  size_t heard = 0;
  const auto ask = [&](const proto::ListDepartures& request) -> Task<proto::Crossings> {
    proto::Crossings reply = co_await source.call<proto::Crossings>(request);
    heard += kMinCostOfReply + reply.ByteSizeLong() + kCostOfFrame * reply.frames_size();
    if (heard > kMaxRecalled) throw Error(Error::kInvalid, "its list is too long");
    co_return reply;
  };
  std::vector<CoreTransfer> forgotten;
  proto::Crossings listed;
  do {
    proto::ListDepartures request;
    request.mutable_list()->set_gang(gang);
    request.mutable_list()->set_cursor(listed.cursor());
    listed = co_await ask(request);
    for (const Frame& frame : listed.frames()) {
      if (!known.contains(frame.id())) request.mutable_list()->add_only(frame.id());
    }
    if (request.list().only().empty()) continue;
    request.mutable_list()->set_parts(1);
    const proto::Crossings named = co_await ask(request);
    for (const Frame& frame : named.frames()) {
      forgotten.push_back({frame.id(), static_cast<vault::Origin>(frame.origin()),
                           share_names({frame.names().begin(), frame.names().end()})});
    }
  } while (listed.cursor() != 0);
  for (CoreTransfer& crossing : forgotten) record.add(std::move(crossing));
  result.mutable_witnessed()->MergeFrom(listed.moves());
}

}  // namespace

Task<proto::TallyReply> merge_source_logs(rack::Member& member, RackPeers& peers,
                                          CoreTransferLog& record, proto::Tally request) {
  proto::ListCrossings ids;
  ids.set_gang(request.gang());
  const FrameIds known = co_await read_record(peers, ids, [](const Frame&) {});

  proto::TallyReply result;
  Gate asking(kSourcesAtOnce);
  Group all;
  for (const proto::Tally::Source& source : request.sources()) {
    all.start([&]() -> Task<> {
      const Gate::Pass pass = co_await asking.enter();
      net::ConnectionPtr connection;
      try {
        connection = co_await member.network().dial(source.name(), source.address());
        rack::Pacer::attach(member, *connection);
        co_await merge_source_log(*connection, request.gang(), known, record, result);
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

Task<proto::TallyReply> count_resends(RackPeers& peers, std::string gang) {
  const std::vector<std::string> hosts = peers.names();
  proto::ListCrossings request;
  request.set_gang(gang);
  request.set_parts(hosts.size());
  request.set_part(std::ranges::find(hosts, peers.own_name()) - hosts.begin());

  std::vector<std::pair<page::Name, vault::Origin>> crossings;
  co_await read_record(peers, request, [&](const Frame& frame) {
    for (const page::Name name : frame.names()) {
      crossings.emplace_back(name, static_cast<vault::Origin>(frame.origin()));
    }
  });

  co_return co_await compute().run([&] {
    std::ranges::sort(crossings);
    proto::TallyReply reply;
    for (size_t i = 1; i < crossings.size(); ++i) {
      if (crossings[i].first == crossings[i - 1].first) {
        ++(*reply.mutable_resent())[cause(crossings[i].second)];
      }
    }
    return reply;
  });
}

}  // namespace gangway::dedup
