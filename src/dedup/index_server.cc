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

IndexServer::IndexServer(RackPeers& peers, const std::string& gang,
                         std::shared_ptr<IndexServer> residents)
    : peers_(peers), residents_(std::move(residents)) {
  subject_.set_gang(gang);
}

IndexServer::IndexServer(RackPeers& peers, OfResidents residents) : peers_(peers) {
  subject_.set_residents(residents.key);
}

void IndexServer::start() {
  spawn("serving the index", [self = shared_from_this()] { return self->follow_views(); });
}

void IndexServer::stop() {
  stopped_ = true;
  ready_.notify();
  peers_.changed().notify();
}

void IndexServer::check_view(uint64_t view) const {
  if (peers_.view().id() != view || stopped_)
    throw Error(Error::kConflict, "the rack's hosts have changed");
}

Task<> IndexServer::until_ready(uint64_t view) {
  co_await ready_.until(
      [&] { return ready_view_ == view || peers_.view().id() != view || stopped_; });
  check_view(view);
}

Task<proto::Answers> IndexServer::claim(const proto::Claim& request, const std::string& claimant) {
  co_await peers_.agree_on(request.view());
  co_await until_ready(request.view());

  const std::vector<std::string>& hosts = *hosts_;
  const Index::Host asker = number_of(claimant);
  std::vector<Index::Entry> failed;
  if (request.generations_size() == request.fingerprints_size()) {
    const Index::Host holder =
        1 + std::ranges::find(hosts, request.failed_holder()) - hosts.begin();
    for (const uint32_t generation : request.generations())
      failed.push_back({holder, static_cast<uint16_t>(generation)});
  }
  for (const page::Fingerprint fingerprint : request.fingerprints()) {
    if (!filled_[shard_of(fingerprint)])
      throw Error(Error::kInvalid, "that shard is another server's");
  }
  std::vector<std::optional<Index::Entry>> entries;
  co_await on_a_worker(request.fingerprints_size(), [&] {
    entries = index_.claim(span_of(request.fingerprints()), asker, failed,
                           residents_ ? &residents_->index_ : nullptr);
  });
  check_view(request.view());  // or the worker may have searched a shard that was dropped meanwhile

  proto::Answers reply;
  reply.mutable_answers()->Reserve(request.fingerprints_size());
  std::vector<uint32_t> listed_as(hosts.size() + 1);
  for (const std::optional<Index::Entry>& entry : entries) {
    if (entry && listed_as[entry->holder] == 0) {
      reply.add_holders(hosts[entry->holder - 1]);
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
    const auto live = peers_.view().hosts();
    std::erase_if(collected_, [&](uint64_t daemon) {
      return std::ranges::count(live, daemon, &proto::RackView::Host::incarnation) == 0;
    });
    if (filled_shards().empty()) {
      for (const auto& host : live) collected_.insert(host.incarnation());
    }
    const auto error = co_await try_await(fill(view, shards));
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

Task<> IndexServer::fill(uint64_t view, const std::vector<uint32_t>& shards) {
  TaskGroup hosts;
  for (const auto& host : peers_.view().hosts()) hosts.start(collect(host, view, shards));
  co_await hosts.join();
  if (!residents_ || (shards.empty() && !has_refreshed_residents_)) co_return;
  // Each host that has answered has joined this gang, and so has looked at its guests anew.
  if (!has_refreshed_residents_) co_await residents_->refresh(view);
  has_refreshed_residents_ = true;
  co_await residents_->until_ready(view);
}

// Returns once every host has listed its guests' pages after this call. Calls that overlap share a
// round. Other gangs' claims go on meanwhile.
Task<> IndexServer::refresh(uint64_t view) {
  const uint64_t wanted = begun_round_ + 1;
  const Semaphore::Permit turn = co_await refreshing_.acquire();
  if (ended_round_ >= wanted) co_return;
  const bool is_first = ++begun_round_ == 1;
  if (is_first) start();
  co_await until_ready(view);
  if (!is_first) {
    co_await fill(view, filled_shards());
    check_view(view);
    co_await index_.drop_rounds_before(begun_round_);
  }
  ended_round_ = begun_round_;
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
  proto::ListShards probe = subject_;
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
  proto::ListShards request = subject_;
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
    co_await on_a_worker(some.size(), [&, round = begun_round_] {
      subject_.has_residents() ? index_.announce_in_round(some, holder, round)
                               : index_.announce(some, holder, stored);
    });
  }
}

Index::Host IndexServer::number_of(const std::string& host) {
  const auto known = std::ranges::find(*hosts_, host);
  if (known != hosts_->end()) return 1 + known - hosts_->begin();
  hosts_->push_back(host);
  return hosts_->size();
}

}  // namespace gangway::dedup
