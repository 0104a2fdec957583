#include "dedup/index_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/workers.h"

namespace gangway::dedup {
namespace {

// The delay between two replies that no claim waits for. Each reply keeps both hosts' loops busy
// for some tens of milliseconds.
constexpr Duration kDelayInCatchUp = 500ms;

std::span<const page::Fingerprint> span_of(const google::protobuf::RepeatedField<uint64_t>& list) {
  return {list.data(), static_cast<size_t>(list.size())};
}

}  // namespace

void IndexServer::start() {
  spawn("serving the index", [self = shared_from_this()] { return self->follow_views(); });
}

void IndexServer::stop() {
  stopped_ = true;
  ready_.notify();
  peers_.changed().notify();
}

Task<proto::Answers> IndexServer::claim(const proto::Claim& request, const std::string& claimant) {
  const auto agreed = [&] { return peers_.view().id() == request.view(); };
  co_await peers_.agree_on(request.view());
  co_await ready_.until([&] { return ready_view_ == request.view() || !agreed() || stopped_; });
  const auto check_view = [&] {
    if (!agreed() || stopped_) throw Error(Error::kConflict, "the rack's hosts have changed");
  };
  check_view();

  const Index::Host asker = number_of(claimant);
  std::vector<Index::Entry> failed;
  if (request.generations_size() == request.fingerprints_size()) {
    const Index::Host holder =
        1 + std::ranges::find(hosts_, request.failed_holder()) - hosts_.begin();
    for (const uint32_t generation : request.generations())
      failed.push_back({holder, static_cast<uint16_t>(generation)});
  }
  for (const page::Fingerprint fingerprint : request.fingerprints()) {
    if (!filled_[shard_of(fingerprint)])
      throw Error(Error::kInvalid, "that shard is another server's");
  }
  std::vector<std::optional<Index::Entry>> entries;
  co_await on_a_worker(request.fingerprints_size(), [&] {
    entries = index_.claim(span_of(request.fingerprints()), asker, failed);
  });
  check_view();  // or the worker may have searched a shard that was dropped meanwhile

  proto::Answers reply;
  reply.mutable_answers()->Reserve(request.fingerprints_size());
  std::vector<uint32_t> listed_as(hosts_.size() + 1);
  for (const std::optional<Index::Entry>& entry : entries) {
    if (entry && listed_as[entry->holder] == 0) {
      reply.add_holders(hosts_[entry->holder - 1]);
      listed_as[entry->holder] = reply.holders_size();
    }
    reply.add_answers(entry ? listed_as[entry->holder] << 16 | entry->generation : 0);
  }
  co_return reply;
}

Task<> IndexServer::follow_views() {
  while (!stopped_) {
    const uint64_t view = peers_.view().id();
    const std::vector<uint32_t> shards = shards_to_fill();
    TaskGroup hosts;
    const auto live = peers_.view().hosts();
    std::erase_if(collected_, [&](uint64_t daemon) {
      return std::ranges::count(live, daemon, &proto::RackView::Host::incarnation) == 0;
    });
    if (filled_shards().empty()) {
      for (const auto& host : live) collected_.insert(host.incarnation());
    }
    for (const auto& host : live) hosts.start(collect(host, view, shards));
    const auto error = co_await try_await(hosts.join());
    if (!error && view == peers_.view().id()) {
      for (const uint32_t shard : shards) filled_[shard] = true;
      ready_view_ = view;
      ready_.notify();
      for (const auto& host : live) {
        if (collected_.contains(host.incarnation())) continue;
        spawn("asking a restarted host for its pages",
              [self = shared_from_this(), host, view] { return self->catch_up_with(host, view); });
      }
      co_await peers_.changed().until([&] { return view != peers_.view().id() || stopped_; });
    } else if (view == peers_.view().id()) {
      spdlog::debug("filling the index: {}", error->what());
      co_await peers_.back_off();
    }
    ready_.notify();
  }
}

std::vector<uint32_t> IndexServer::shards_to_fill() {
  const proto::RackView& view = peers_.view();
  // In a view that this host missed, any shard may have been another's.
  const bool missed_none = view.id() == seen_view_ || view.previous_id() == seen_view_;
  seen_view_ = view.id();
  const std::vector<std::string> hosts = peers_.names();
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    const bool mine = !hosts.empty() && hosts[peers_.server_of(shard)] == peers_.own_name();
    filled_[shard] = filled_[shard] && mine && missed_none;
    if (!filled_[shard]) index_.drop(shard);
    if (!filled_[shard] && mine) shards.push_back(shard);
  }
  return shards;
}

std::vector<uint32_t> IndexServer::filled_shards() const {
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    if (filled_[shard]) shards.push_back(shard);
  }
  return shards;
}

Task<> IndexServer::catch_up_with(proto::RackView::Host host, uint64_t view) {
  proto::ListShards probe;
  probe.set_gang(gang_);
  probe.set_view(view);
  bool loaded = false;
  const auto collect_once_loaded = [&]() -> Task<> {
    loaded = !(co_await peers_.call<proto::ShardContents>(host.name(), probe)).body.loading();
    if (loaded) co_await collect(host, view, filled_shards(), kDelayInCatchUp);
  };
  while (!stopped_ && view == peers_.view().id()) {
    if (!co_await try_await(collect_once_loaded()) && loaded) {
      if (view == peers_.view().id()) collected_.insert(host.incarnation());
      co_return;
    }
    co_await peers_.back_off();
  }
}

Task<> IndexServer::collect(proto::RackView::Host host, uint64_t view, std::vector<uint32_t> shards,
                            Duration delay) {
  const Index::Host holder = number_of(host.name());
  proto::ListShards request;
  request.set_gang(gang_);
  request.set_view(view);
  for (size_t done = 0; done < shards.size();) {
    request.mutable_shards()->Assign(shards.begin() + done, shards.end());
    const auto reply = (co_await peers_.call<proto::ShardContents>(host.name(), request)).body;
    if (reply.loading()) collected_.erase(host.incarnation());
    co_await announce(span_of(reply.stored()), holder, /*stored=*/true);
    co_await announce(span_of(reply.resident()), holder, /*stored=*/false);
    done += std::max(reply.shards(), 1U);
    if (delay > 0s && done < shards.size()) co_await sleep(delay);
  }
}

// In short jobs, since claims and sockets wait for the same workers.
Task<> IndexServer::announce(std::span<const page::Fingerprint> fingerprints, Index::Host holder,
                             bool stored) {
  constexpr size_t kInJob = 2048;
  for (size_t at = 0; at < fingerprints.size(); at += kInJob) {
    const auto some = fingerprints.subspan(at, std::min(kInJob, fingerprints.size() - at));
    co_await on_a_worker(some.size(), [&] { index_.announce(some, holder, stored); });
  }
}

Index::Host IndexServer::number_of(const std::string& host) {
  const auto known = std::ranges::find(hosts_, host);
  if (known != hosts_.end()) return 1 + known - hosts_.begin();
  hosts_.push_back(host);
  return hosts_.size();
}

}  // namespace gangway::dedup
