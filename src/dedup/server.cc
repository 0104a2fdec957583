#include "dedup/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace gangway::dedup {
namespace {

// Between two replies that no claim waits for. Each takes both loops for some tens of milliseconds.
constexpr Duration kRestInCatchUp = 500ms;

}  // namespace

void Server::start() {
  spawn("serving the index", [self = shared_from_this()] { return self->follow_views(); });
}

void Server::stop() {
  stopped_ = true;
  ready_.notify();
  neighbours_.changed().notify();
}

Task<proto::Answers> Server::claim(const proto::Claim& request, const std::string& claimant) {
  const auto agreed = [&] { return neighbours_.view().id() == request.view(); };
  co_await neighbours_.agree_on(request.view());
  co_await ready_.until([&] { return ready_view_ == request.view() || !agreed() || stopped_; });
  if (!agreed() || stopped_) throw Error(Error::kConflict, "the rack's hosts have changed");

  const Index::Host asker = number_of(claimant);
  const bool again = request.generations_size() == request.names_size();
  const Index::Host failed_holder =
      1 + std::ranges::find(hosts_, request.failed_holder()) - hosts_.begin();
  for (const page::Name name : request.names()) {
    if (!filled_[share_of(name)]) throw Error(Error::kInvalid, "that share is another server's");
    index_.prefetch(name);
  }
  proto::Answers reply;
  reply.mutable_answers()->Reserve(request.names_size());
  std::vector<uint32_t> listed_as(hosts_.size() + 1);
  for (int i = 0; i < request.names_size(); ++i) {
    std::optional<Index::Entry> failed;
    if (again) failed = {failed_holder, static_cast<uint16_t>(request.generations(i))};
    const std::optional<Index::Entry> entry = index_.claim(request.names(i), asker, failed);
    if (entry && listed_as[entry->holder] == 0) {
      reply.add_holders(hosts_[entry->holder - 1]);
      listed_as[entry->holder] = reply.holders_size();
    }
    reply.add_answers(entry ? listed_as[entry->holder] << 16 | entry->generation : 0);
  }
  co_return reply;
}

Task<> Server::follow_views() {
  while (!stopped_) {
    const uint64_t view = neighbours_.view().id();
    const std::vector<uint32_t> shares = shares_to_fill();
    Group hosts;
    const auto live = neighbours_.view().hosts();
    std::erase_if(collected_, [&](uint64_t daemon) {
      return std::ranges::count(live, daemon, &proto::RackView::Host::incarnation) == 0;
    });
    if (filled_shares().empty()) {
      for (const auto& host : live) collected_.insert(host.incarnation());
    }
    for (const auto& host : live) hosts.start(collect(host, view, shares));
    const auto error = co_await attempt(hosts.join());
    if (!error && view == neighbours_.view().id()) {
      for (const uint32_t share : shares) filled_[share] = true;
      ready_view_ = view;
      ready_.notify();
      for (const auto& host : live) {
        if (collected_.contains(host.incarnation())) continue;
        spawn("asking a restarted host for its pages",
              [self = shared_from_this(), host, view] { return self->catch_up_with(host, view); });
      }
      co_await neighbours_.changed().until(
          [&] { return view != neighbours_.view().id() || stopped_; });
    } else if (view == neighbours_.view().id()) {
      spdlog::debug("filling the index: {}", error->what());
      co_await neighbours_.pause();
    }
    ready_.notify();
  }
}

std::vector<uint32_t> Server::shares_to_fill() {
  const proto::RackView& view = neighbours_.view();
  // In a view that this host missed, any share may have been another's.
  const bool missed_none = view.id() == seen_view_ || view.previous_id() == seen_view_;
  seen_view_ = view.id();
  const std::vector<std::string> hosts = neighbours_.names();
  std::vector<uint32_t> shares;
  for (uint32_t share = 0; share < kShares; ++share) {
    const bool mine =
        !hosts.empty() && hosts[neighbours_.server_of(share)] == neighbours_.own_name();
    filled_[share] = filled_[share] && mine && missed_none;
    if (!filled_[share]) index_.drop(share);
    if (!filled_[share] && mine) shares.push_back(share);
  }
  return shares;
}

std::vector<uint32_t> Server::filled_shares() const {
  std::vector<uint32_t> shares;
  for (uint32_t share = 0; share < kShares; ++share) {
    if (filled_[share]) shares.push_back(share);
  }
  return shares;
}

Task<> Server::catch_up_with(proto::RackView::Host host, uint64_t view) {
  proto::Collect probe;
  probe.set_gang(gang_);
  probe.set_view(view);
  bool loaded = false;
  const auto collect_once_loaded = [&]() -> Task<> {
    loaded = !(co_await neighbours_.call<proto::Collected>(host.name(), probe)).body.loading();
    if (loaded) co_await collect(host, view, filled_shares(), kRestInCatchUp);
  };
  while (!stopped_ && view == neighbours_.view().id()) {
    if (!co_await attempt(collect_once_loaded()) && loaded) {
      if (view == neighbours_.view().id()) collected_.insert(host.incarnation());
      co_return;
    }
    co_await neighbours_.pause();
  }
}

Task<> Server::collect(proto::RackView::Host host, uint64_t view, std::vector<uint32_t> shares,
                       Duration rest) {
  const Index::Host holder = number_of(host.name());
  proto::Collect request;
  request.set_gang(gang_);
  request.set_view(view);
  for (size_t done = 0; done < shares.size();) {
    request.mutable_shares()->Assign(shares.begin() + done, shares.end());
    const auto reply = (co_await neighbours_.call<proto::Collected>(host.name(), request)).body;
    if (reply.loading()) collected_.erase(host.incarnation());
    for (const page::Name name : reply.stored()) index_.announce(name, holder, true);
    for (const page::Name name : reply.lent()) index_.announce(name, holder, false);
    done += std::max(reply.shares(), 1U);
    if (rest > 0s && done < shares.size()) co_await sleep(rest);
  }
}

Index::Host Server::number_of(const std::string& host) {
  const auto known = std::ranges::find(hosts_, host);
  if (known != hosts_.end()) return 1 + known - hosts_.begin();
  hosts_.push_back(host);
  return hosts_.size();
}

}  // namespace gangway::dedup
