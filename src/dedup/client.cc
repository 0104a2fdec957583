#include "dedup/client.h"

#include "proto/dedup.pb.h"

namespace gangway::dedup {
namespace {

struct Part {
  proto::Claim request;
  std::vector<uint32_t> which;  // indexes in the whole
};

Task<> ask(Neighbours& neighbours, std::string server, const Part& part, Claimed& claimed) {
  const auto reply = (co_await neighbours.call<proto::Answers>(server, part.request)).body;
  if (reply.answers_size() != part.request.names_size()) {
    throw Error(Error::kInvalid, "{} answered another claim", server);
  }
  const size_t first_holder = claimed.holders.size();
  claimed.holders.insert(claimed.holders.end(), reply.holders().begin(), reply.holders().end());
  for (size_t i = 0; i < part.which.size(); ++i) {
    if (const uint32_t answer = reply.answers(i); answer != 0) {
      claimed.answers[part.which[i]] = {claimed.holders.at(first_holder + (answer >> 16) - 1),
                                        static_cast<uint16_t>(answer)};
    }
  }
}

}  // namespace

Task<std::unique_ptr<Claimed>> claim(Neighbours& neighbours, const std::string& gang,
                                     std::span<const page::Name> names,
                                     const Disappointment* disappointment,
                                     const std::function<bool()>& abandoned) {
  for (;;) {
    auto claimed = std::make_unique<Claimed>(std::vector<Answer>(names.size()), neighbours.view().id());
    const bool again = disappointment != nullptr && disappointment->view == claimed->view;
    const auto& hosts = neighbours.view().hosts();
    if (hosts.empty()) throw Error(Error::kConflict, "the rack has no live hosts");
    std::vector<Part> parts(hosts.size());
    for (uint32_t i = 0; i < names.size(); ++i) {
      Part& part = parts[neighbours.server_of(share_of(names[i]))];
      part.which.push_back(i);
      part.request.add_names(names[i]);
      if (again) part.request.add_generations(disappointment->generations[i]);
    }

    Group servers;
    for (size_t server = 0; server < parts.size(); ++server) {
      Part& part = parts[server];
      if (part.which.empty()) continue;
      part.request.set_gang(gang);
      part.request.set_view(claimed->view);
      if (again) part.request.set_failed_holder(disappointment->holder);
      servers.start(ask(neighbours, hosts[server].name(), part, *claimed));
    }
    const auto error = co_await attempt(servers.join());
    const bool same_view = claimed->view == neighbours.view().id();
    if (!error && same_view) co_return claimed;
    if (abandoned()) throw Error(Error::kFailed, "gave up claiming pages");
    if (same_view) co_await neighbours.pause();
  }
}

}  // namespace gangway::dedup
