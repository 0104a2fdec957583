#include "dedup/tally.h"

#include <algorithm>

#include "base/pool.h"
#include "proto/dedup.pb.h"
#include "vault/frame.h"

namespace gangway::dedup {
namespace {

using Crossing = std::pair<page::Name, vault::Origin>;

const char* cause(vault::Origin origin) {
  switch (origin) {
    case vault::Origin::kCoreAfterLostHost:
      return "the host that had brought it was lost";
    case vault::Origin::kCoreAfterDamage:
      return "its stored copies were damaged";
    default:
      return "its first holder was away, or had lost it, when it was claimed again";
  }
}

}  // namespace

Task<proto::TallyReply> tally(Neighbours& neighbours, std::string gang, uint64_t view) {
  co_await neighbours.agree_on(view);
  const std::vector<std::string> hosts = neighbours.names();
  proto::ListCrossings request;
  request.set_gang(gang);
  request.set_parts(hosts.size());
  request.set_part(std::ranges::find(hosts, neighbours.own_name()) - hosts.begin());

  absl::flat_hash_map<uint64_t, bool> frames_seen;
  std::vector<Crossing> crossings;
  Group all;
  for (const std::string& host : hosts) {
    all.start([&, host, request]() mutable -> Task<> {
      do {
        const auto reply = (co_await neighbours.call<proto::Crossings>(host, request)).body;
        for (const auto& frame : reply.frames()) {
          if (std::exchange(frames_seen[frame.id()], true)) continue;
          for (const page::Name name : frame.names()) {
            crossings.emplace_back(name, static_cast<vault::Origin>(frame.origin()));
          }
        }
        request.set_cursor(reply.cursor());
      } while (request.cursor() != 0);
    });
  }
  co_await all.join();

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
