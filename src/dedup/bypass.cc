#include "dedup/bypass.h"

#include <algorithm>

#include "proto/dedup.pb.h"

namespace gangway::dedup {
namespace {

// About 13 MB. A usual pause in a full rack that meets a late server needs ten.
constexpr size_t kMaxPromises = 400'000;

Bypass::Fingerprints span_of(const google::protobuf::RepeatedField<uint64_t>& list) {
  return {list.data(), static_cast<size_t>(list.size())};
}

uint32_t short_form(page::Fingerprint fingerprint) {
  return static_cast<uint32_t>(fingerprint / kShards);
}

// The other hosts, beginning with the one after this.
std::vector<std::string> others_in_order(const RackPeers& peers) {
  std::vector<std::string> names = peers.names();
  const auto own = std::ranges::find(names, peers.own_name());
  std::ranges::rotate(names, own);
  std::erase(names, peers.own_name());
  return names;
}

}  // namespace

// ---- Views

void Bypass::start() {
  spawn("preparing for bypasses", [self = shared_from_this()] { return self->follow_views(); });
}

void Bypass::stop() {
  is_stopped_ = true;
  started_.notify();
  peers_.changed().notify();
}

Task<bool> Bypass::await_start(Time deadline) {
  if (!is_started_) co_await started_.until([&] { return is_started_ || is_stopped_; }, deadline);
  if (is_stopped_) throw Error(Error::kConflict, "the drain is over");
  co_return is_started_;
}

Task<> Bypass::follow_views() {
  while (!is_stopped_) {
    const uint64_t view = peers_.view().id();
    const auto has_ended = [&] { return view != peers_.view().id() || is_stopped_; };
    const auto prepare = [&]() -> Task<> {
      if (!is_started_) co_await learn_what_was_won(view);
      if (is_in_use() && !has_ended()) co_await list_previous_host(view);
    };
    if (!co_await try_await(prepare())) {
      co_await peers_.changed().until(has_ended);
    } else if (!has_ended()) {
      co_await peers_.back_off();
    }
  }
}

Task<> Bypass::learn_what_was_won(uint64_t view) {
  if (!peers_.is_live(peers_.own_name())) throw Error(Error::kConflict, "it has not joined yet");
  proto::ListBypassed request;
  request.set_gang(gang_);
  request.set_view(view);
  TaskGroup all;
  for (const std::string& host : others_in_order(peers_)) {
    all.start([&, host]() -> Task<> {
      const auto won = co_await peers_.call<proto::BypassedPages>(host, request);
      const Promise promise{&*hosts_.insert(host).first};
      for (const page::Fingerprint fingerprint : won.body.fingerprints()) {
        if (promises_.size() < kMaxPromises) promises_.try_emplace(fingerprint, promise);
      }
    });
  }
  co_await all.join();
  is_started_ = true;
  started_.notify();
}

Task<> Bypass::list_previous_host(uint64_t view) {
  const std::vector<std::string> names = peers_.names();
  const size_t own = std::ranges::find(names, peers_.own_name()) - names.begin();
  if (own == names.size()) co_return;
  const size_t previous = (own + names.size() - 1) % names.size();
  proto::ListShards request;
  request.set_gang(gang_);
  request.set_view(view);
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    if (peers_.server_of(shard) == previous) request.add_shards(shard);
  }
  for (auto& left = *request.mutable_shards(); !left.empty();) {
    const auto reply = (co_await peers_.call<proto::ShardContents>(names[previous], request)).body;
    add_witnessed(span_of(reply.stored()));
    left.erase(left.begin(), left.begin() + std::clamp<uint32_t>(reply.shards(), 1, left.size()));
  }
  listed_in_view_ = view;
}

void Bypass::add_witnessed(Fingerprints fingerprints) {
  for (const auto each : fingerprints) witnessed_[shard_of(each)].prefetch(short_form(each));
  for (const auto each : fingerprints) witnessed_[shard_of(each)].insert(short_form(each));
}

// ---- Neighbours' calls

Task<proto::Bypassed> Bypass::answer(const proto::Bypass& request, const std::string& caller,
                                     HasPage has_page) {
  co_await await_start();
  co_return promise(span_of(request.fingerprints()), caller, has_page);
}

proto::Bypassed Bypass::promise(Fingerprints fingerprints, const std::string& host,
                                const HasPage& has_page) {
  const std::string* const asker = &*hosts_.insert(host).first;
  proto::Bypassed reply;
  reply.set_listed_in_view(listed_in_view_);
  for (uint32_t i = 0; i < fingerprints.size(); ++i) {
    const page::Fingerprint fingerprint = fingerprints[i];
    const auto given = promises_.find(fingerprint);
    const bool is_anothers = given != promises_.end() && given->second.host != asker;
    if (is_anothers) given->second.is_contested = true;
    if (has_page(fingerprint)) {
      reply.add_has(i);
    } else if (is_anothers || promises_.size() >= kMaxPromises ||
               witnessed_[shard_of(fingerprint)].contains(short_form(fingerprint))) {
      reply.add_refused(i);
    } else {
      promises_.try_emplace(fingerprint, Promise{asker});
    }
  }
  return reply;
}

Task<proto::Witnessed> Bypass::witness(const proto::Witness& request) {
  co_await await_start();
  add_witnessed(span_of(request.fingerprints()));
  proto::Witnessed reply;
  for (int i = 0; !promises_.empty() && i < request.fingerprints_size(); ++i) {
    if (const auto given = promises_.find(request.fingerprints(i)); given != promises_.end())
      (*reply.mutable_promised_to())[i] = *given->second.host;
  }
  co_return reply;
}

// Once this host has the caller's view, it can win no bypass without the caller.
Task<proto::BypassedPages> Bypass::list_won(const proto::ListBypassed& request) {
  co_await peers_.agree_on(request.view());
  proto::BypassedPages reply;
  for (const auto& [fingerprint, promise] : promises_) {
    if (promise.is_won) reply.add_fingerprints(fingerprint);
  }
  co_return reply;
}

// ---- This host's claims

std::string_view Bypass::rival_for(page::Fingerprint fingerprint) const {
  const auto given = promises_.empty() ? promises_.end() : promises_.find(fingerprint);
  return given == promises_.end() ? std::string_view() : *given->second.host;
}

Task<proto::Bypassed> Bypass::ask(std::string host, Fingerprints fingerprints) {
  proto::Bypass request;
  request.set_gang(gang_);
  request.mutable_fingerprints()->Add(fingerprints.begin(), fingerprints.end());
  proto::Bypassed reply = (co_await peers_.call<proto::Bypassed>(host, request)).body;
  const auto is_asked = [&](uint32_t i) { return std::cmp_less(i, request.fingerprints_size()); };
  if (!std::ranges::all_of(reply.has(), is_asked) ||
      !std::ranges::all_of(reply.refused(), is_asked)) {
    throw Error(Error::kInvalid, "{} answered another bypass", host);
  }
  co_return reply;
}

Task<proto::Witnessed> Bypass::tell_a_witness(Fingerprints fingerprints, Duration patience) {
  struct Calls {
    proto::Witness request;
    std::optional<proto::Witnessed> reply;
    size_t open = 0;
    CondVar ended;
  };
  const auto calls = std::make_shared<Calls>();
  calls->request.set_gang(gang_);
  calls->request.mutable_fingerprints()->Add(fingerprints.begin(), fingerprints.end());
  std::vector<std::string> hosts = others_in_order(peers_);
  const auto is_quick = [&](auto& host) { return !peers_.is_late(host) && !peers_.is_slow(host); };
  std::ranges::rotate(hosts, std::ranges::find_if(hosts, is_quick));
  const auto is_over = [&] { return calls->reply || calls->open == 0; };
  for (const std::string& host : hosts) {
    ++calls->open;
    spawn("telling a witness", [&peers = peers_, calls, host]() -> Task<> {
      net::WithPayload<proto::Witnessed> reply;
      if (!co_await try_await(peers.call<proto::Witnessed>(host, calls->request), reply))
        calls->reply = std::move(reply.body);
      --calls->open;
      calls->ended.notify();
    });
    co_await calls->ended.until(is_over, &host == &hosts.back() ? Time::max() : now() + patience);
    if (calls->reply) co_return *calls->reply;
  }
  throw Error(Error::kUnknown, "no neighbour has witnessed a claim");
}

// ---- This host's bypasses

std::shared_ptr<Bypass::Attempt> Bypass::attempt(std::vector<page::Fingerprint> fingerprints,
                                                 std::function<void()> on_reply) {
  const auto attempt = std::make_shared<Attempt>();
  attempt->bypass_ = shared_from_this();
  attempt->view_ = peers_.view().id();
  attempt->fingerprints_ = std::move(fingerprints);
  attempt->pages_.resize(attempt->fingerprints_.size());
  for (std::string& name : peers_.names()) attempt->hosts_.push_back({std::move(name)});
  const auto own = std::ranges::find(attempt->hosts_, peers_.own_name(), &Attempt::Host::name);
  if (own == attempt->hosts_.end()) return attempt;
  // A rival's question must find this host's promise to itself, so that comes first.
  attempt->note(*own, promise(attempt->fingerprints_, own->name, [](auto) { return false; }));
  for (Attempt::Host& host : attempt->hosts_) {
    if (host.has_answered) continue;
    spawn("bypassing a late dedup server", [attempt, &host, on_reply]() -> Task<> {
      proto::Bypassed reply;
      if (co_await try_await(attempt->bypass_->ask(host.name, attempt->fingerprints_), reply))
        co_return;
      attempt->note(host, reply);
      on_reply();
    });
  }
  return attempt;
}

void Bypass::Attempt::note(Host& host, const proto::Bypassed& reply) {
  host.has_answered = true;
  host.knows_previous = reply.listed_in_view() == view_;
  ++answers_;
  for (const uint32_t i : reply.has()) pages_[i].holder = &host;
  for (const uint32_t i : reply.refused()) pages_[i].is_refused = true;
}

std::optional<std::string_view> Bypass::Attempt::decide(size_t index) {
  RackPeers& peers = bypass_->peers_;
  if (view_ != peers.view().id()) return {};
  if (pages_[index].holder != nullptr) return pages_[index].holder->name;
  if (pages_[index].is_refused || answers_ + 1 < hosts_.size()) return {};
  if (answers_ < hosts_.size()) {
    const size_t server = peers.server_of(shard_of(fingerprints_[index])) % hosts_.size();
    if (hosts_[server].has_answered || !hosts_[(server + 1) % hosts_.size()].knows_previous)
      return {};
  }
  const auto own = bypass_->promises_.find(fingerprints_[index]);
  if (own == bypass_->promises_.end() || own->second.is_contested) return {};
  own->second.is_won = true;
  return "";
}

}  // namespace gangway::dedup
