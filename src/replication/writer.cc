#include "replication/writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/memory_limit.h"
#include "ledger/rules/proofs.h"
#include "proto/vault.pb.h"

namespace gangway::replication {
namespace {

constexpr uint64_t kMaxUnmirrored = 32 * kMiB;
// More than a pause of 100 ms can bring at 2.5 Gbps.
constexpr uint64_t kUrgentReserve = 32 * kMiB;
constexpr uint64_t kMaxBytesInFlight = kMaxUnmirrored;
// A new mirror's backlog shares the link with new frames, and must leave most of it to them.
constexpr uint64_t kMaxBacklogInFlight = kMaxBytesInFlight / 4;
// In a wide rack an offer yields a short frame from each of many neighbours. They go together.
constexpr uint64_t kMinBytesSent = 128 * kKiB;
constexpr Duration kMaxSendDelay = 5ms;
constexpr size_t kMaxFramesInFlight = 256;
constexpr size_t kMaxAllowancesInCall = 1024;
constexpr Duration kMirrorRetryDelay = 200ms;
constexpr Duration kMaxUnsynced = 250ms;
// Their sources have them too, and each sync can delay that of a move file.
constexpr Duration kMaxUnsyncedRecords = 2s;
// A drain that has not got on for 10 s says that it is waiting.
constexpr Duration kMaxGivingWay = 4s;
// A mirror can say that it is still recovering only when it is sent another frame.
constexpr Duration kMirrorRecoversFor = 1s;

// Only domains are sent to such a host, so its log has nothing but records.
bool is_only_uncordoned_host(const proto::GangAccess& access, const std::string& name) {
  return std::ranges::all_of(
      access.hosts(), [&](const auto& host) { return host.cordoned() == (host.name() != name); });
}

}  // namespace

std::shared_ptr<Writer> Writer::start(Vault& vault, rack::Member& member, const proto::Gang& gang) {
  auto writer = std::make_shared<Writer>(vault, member, gang);
  for (Mirror& mirror : writer->mirrors_) {
    spawn("mirroring the vault", [writer, &mirror] { return writer->keep_mirror(mirror); });
  }
  spawn("following cordons", [writer] { return writer->leave_cordoned_mirrors(); });
  spawn("syncing the vault", [writer] { return writer->sync_as_it_grows(); });
  return writer;
}

std::shared_ptr<Writer> Writer::start_unsynced(Vault& vault, proto::Gang gang) const {
  gang.set_copies(1);
  auto writer = std::make_shared<Writer>(vault, member_, gang);
  writer->allowances_ = allowances_;
  return writer;
}

void Writer::mirror_if_cordoned() {
  if (is_mirrored() || !picker_.is_cordoned(host())) return;
  const auto self = shared_from_this();
  Mirror& mirror = mirrors_.emplace_back();
  spawn("mirroring the vault", [self, &mirror] { return self->keep_mirror(mirror); });
  spawn("following cordons", [self] { return self->leave_cordoned_mirrors(); });
}

Writer::Writer(Vault& vault, rack::Member& member, const proto::Gang& gang)
    : member_(member),
      disk_(vault.disk()),
      log_(vault.log(gang.id(), ledger::new_log_id(gang.id(), member.name()))),
      picker_(member, gang.id()),
      mirrors_(std::clamp(gang.copies(), 1U, 8U) - 1) {}

void Writer::stop() {
  stopped_ = true;
  if (mirrors_.empty() || (has_only_records_ && member_.view().hosts_size() == 1))
    replicated_.reach(extents_.size());
  for (Mirror& mirror : mirrors_) {
    if (mirror.connection) mirror.connection->close("the gang is over");
  }
  appended_.notify();
  progress_.notify();
}

uint64_t Writer::offset_of(size_t frame) const {
  return frame == 0 ? 0 : extents_[frame - 1].end();
}

void Writer::add_allowance(const proto::Allowance& allowance) {
  constexpr size_t kMaxAllowanceBytes = 64;
  if (allowance.ByteSizeLong() > kMaxAllowanceBytes)
    throw Error(Error::kInvalid, "malformed allowance");
  allowances_->push_back(allowance);
}

Extent Writer::append(Frame frame, DurabilityCallbacks callbacks) {
  check_on_loop();
  const Extent extent = Extent::at(offset_of(extents_.size()), frame.bytes().size());
  if (callbacks.replicated)
    replicated_.waiting.emplace_back(extents_.size(), std::move(callbacks.replicated));
  if (callbacks.synced) synced_.waiting.emplace_back(extents_.size(), std::move(callbacks.synced));
  extents_.push_back(extent);
  log_->put(extent, frame);
  has_only_records_ &= frame.kind() == Kind::kRecord;
  if (is_mirrored()) latest_.push_back(std::move(frame));
  const uint64_t most = queue_limit(kMaxUnmirrored) + queue_limit(kUrgentReserve);
  while (extent.end() - offset_of(extents_.size() - latest_.size()) > most) {
    latest_.pop_front();
  }
  appended_.notify();
  return extent;
}

Task<> Writer::wait_for_capacity(Priority priority) {
  const uint64_t reserve = priority == Priority::kUrgent ? queue_limit(kUrgentReserve) : 0;
  co_await log_->wait_for_capacity(reserve);
  const uint64_t end = offset_of(extents_.size());
  const uint64_t most = queue_limit(kMaxUnmirrored) + reserve;
  if (end > most) co_await mirrors_reach(end - most);
}

Task<bool> Writer::give_way_to_recoveries() {
  const auto is_needed = [&] { return disk_.is_recovering() || now() < mirror_recovers_until_; };
  if (!is_needed()) co_return false;
  for (const Time end = now() + kMaxGivingWay; is_needed() && now() < end;) co_await sleep(20ms);
  co_return true;
}

Task<std::vector<std::string>> Writer::replicas() {
  co_await mirrors_reach(0);
  log_->check_writable();
  std::vector<std::string> hosts{host()};
  for (const Mirror& mirror : mirrors_) hosts.push_back(mirror.host);
  co_return hosts;
}

std::vector<std::string> Writer::whole_mirrors() const {
  std::vector<std::string> hosts;
  for (const Mirror& mirror : mirrors_) {
    if (mirror.is_caught_up() && mirror.tail.received == extents_.size())
      hosts.push_back(mirror.host);
  }
  return hosts;
}

bool Writer::has_capacity() const {
  return log_->has_capacity() && std::ranges::all_of(mirrors_, [&](const Mirror& mirror) {
           return offset_of(extents_.size()) - offset_of(mirror.tail.received) <=
                  queue_limit(kMaxUnmirrored);
         });
}

Task<> Writer::mirrors_reach(uint64_t offset, Backlog backlog) {
  const auto there = [&](const Mirror& mirror) {
    return mirror.is_up() && !picker_.is_cordoned(mirror.host) &&
           offset_of(mirror.tail.received) >= offset &&
           (backlog == Backlog::kIgnore || !mirror.has_backlog());
  };
  const auto frames_at = [](const Mirror& mirror) {
    return mirror.backlog.received + mirror.tail.received - mirror.joined_at;
  };
  // A mirror that is catching up is waited for as long as it makes progress.
  Time deadline = now() + 3 * member_.network().failure_timeout();
  for (size_t best = 0; !std::ranges::all_of(mirrors_, there);) {
    if (stopped_) throw Error(Error::kConflict, "the drain is over");
    if (now() >= deadline) throw Error(Error::kFailed, "no host of the rack can mirror the vault");
    co_await progress_.wait(deadline);
    const size_t slowest = frames_at(*std::ranges::min_element(mirrors_, {}, frames_at));
    if (slowest > best) deadline = now() + 3 * member_.network().failure_timeout();
    best = std::max(best, slowest);
  }
}

Task<std::vector<std::string>> Writer::sync() {
  std::vector<std::string> hosts;
  const size_t frames = extents_.size();
  TaskGroup both;
  both.start(log_->sync());
  both.start([&]() -> Task<> {
    // Leaving a slow mirror is no failure, so the sync goes on with the next one.
    for (;;) {
      const uint64_t left_before = slow_mirrors_left_;
      hosts = {member_.name()};
      const auto error = co_await try_await(sync_mirrors(offset_of(frames), hosts));
      if (!error) co_return;
      if (slow_mirrors_left_ == left_before) throw Error(*error);
    }
  });
  co_await both.join();
  note_synced(frames);
  co_return hosts;
}

Task<> Writer::sync_mirrors(uint64_t end, std::vector<std::string>& hosts) {
  co_await mirrors_reach(end, Backlog::kAwait);
  proto::SyncLog request;
  request.set_gang(log_->gang());
  request.set_log(log_->id());
  TaskGroup all;
  for (const Mirror& mirror : mirrors_) {
    hosts.push_back(mirror.host);
    all.start([&, connection = mirror.connection]() -> Task<> {
      try {
        co_await connection->call<proto::Done>(request);
      } catch (const Error& error) {
        connection->close(error.what());
        throw Error(Error::kFailed, "syncing the vault's mirror: {}", error.what());
      }
    });
  }
  co_await all.join();
}

// A rack can lose power as a whole. What was unsynced must then cross again, and no log would show
// that it had crossed before.
Task<> Writer::sync_as_it_grows() {
  const auto sync_now = [&]() -> Task<> {
    const size_t frames = extents_.size();
    if (std::ranges::all_of(mirrors_, &Mirror::is_caught_up)) {
      co_await sync();
    } else {
      co_await log_->sync();
      // A host that is cut off cannot keep pages for its rack. If it was the leader, its own view
      // says that all other hosts are gone. So only an answer from outside the rack shows that they
      // really are.
      const auto access = member_.permissions().last(log_->gang());
      const bool needs_no_mirror =
          has_only_records_ && access && is_only_uncordoned_host(*access, host());
      if (member_.view().hosts_size() != 1 && !needs_no_mirror) co_return;
      co_await member_.permissions().get_new(log_->gang());
      note_synced(frames);
    }
  };
  for (;;) {
    co_await appended_.until([&] { return stopped_ || synced_.frames < extents_.size(); });
    const size_t waiting = extents_.size();
    co_await sleep(kMaxUnsynced);
    co_await appended_.until([&] { return stopped_ || !has_only_records_; },
                             now() + kMaxUnsyncedRecords);
    if (stopped_) co_return;
    if (synced_.frames < waiting)
      co_await try_await(sync_now());  // a move's own sync reports any failure
  }
}

bool Writer::is_mirror(const std::string& host) const {
  return std::ranges::count(mirrors_, host, &Mirror::host) != 0;
}

Task<> Writer::keep_mirror(Mirror& mirror) {
  bool is_alone = false;
  while (!stopped_) {
    if (const auto access = member_.permissions().last(log_->gang()))
      is_alone = is_only_uncordoned_host(*access, host());
    const net::ConnectionPtr connection =
        co_await picker_.connect(std::bind_front(&Writer::is_mirror, this));
    if (!connection) {
      co_await member_.permissions().changed().wait(now() + kMirrorRetryDelay);
      continue;
    }
    mirror = {.host = connection->peer().name,
              .connection = connection,
              .joined_at = replicated_.frames,
              .tail = {replicated_.frames, replicated_.frames}};
    add_peer(*log_, connection);
    spawn("watching a mirror",
          [self = shared_from_this(), connection] { return self->leave_when_slow(connection); });
    progress_.notify();
    const auto error = co_await try_await(stream(mirror));
    if (error && !stopped_)
      spdlog::warn("mirroring the vault on {}: {}", mirror.host, error->what());
    const Mirror lost = std::exchange(mirror, {});
    // Otherwise a hostile leader could make each mirror refuse its writer, until the leader itself
    // became the mirror.
    if (lost.refused_for_leader) {
      co_await sleep(kMirrorRetryDelay);
    } else {
      picker_.back_off(lost.host);
    }
  }
  // As in stop(), which may come after the ledger has closed the gang.
  if (is_alone && has_only_records_) replicated_.reach(extents_.size());
}

Task<> Writer::leave_cordoned_mirrors() {
  for (; !stopped_; co_await member_.permissions().changed().wait(now() + 500ms)) {
    for (const Mirror& mirror : mirrors_) {
      if (mirror.is_up() && picker_.is_cordoned(mirror.host)) {
        mirror.connection->close("it is cordoned");
      }
    }
  }
}

Task<> Writer::leave_when_slow(net::ConnectionPtr mirror) {
  // A place that is empty needs any free host more.
  const auto is_taken = [this](const std::string& host) {
    return is_mirror(host) || !std::ranges::all_of(mirrors_, &Mirror::is_up);
  };
  if (co_await try_await(picker_.await_reason_to_leave(mirror, is_taken))) co_return;
  ++slow_mirrors_left_;
  mirror->close("it is slow");
}

// Throws once the connection has closed.
Task<> Writer::stream(Mirror& mirror) {
  const net::ConnectionPtr connection = mirror.connection;
  TaskGroup calls;
  calls.start([&]() -> Task<> {
    const std::string reason = co_await connection->watch();
    appended_.notify();
    throw Error(Error::kUnknown, "{}", reason);
  });
  while (connection->is_open() && !stopped_) {
    const bool from_tail = may_send(mirror.tail, extents_.size(), kMaxBytesInFlight);
    if (!from_tail && !may_send(mirror.backlog, mirror.joined_at, kMaxBacklogInFlight)) {
      co_await appended_.wait();
      const uint64_t unsent = offset_of(extents_.size()) - offset_of(mirror.tail.sent);
      if (unsent > 0 && unsent < kMinBytesSent) co_await sleep(kMaxSendDelay);
      continue;
    }
    const size_t index = (from_tail ? mirror.tail : mirror.backlog).sent++;
    try {
      const size_t from_end = extents_.size() - index;
      Frame frame = from_end <= latest_.size() ? latest_[latest_.size() - from_end]
                                               : co_await log_->read(extents_[index]);
      calls.start(send(mirror, connection, index, std::move(frame)));
    } catch (const Error& error) {
      // A disk that hangs may yet give the frame, and the mirror must not count as having it.
      if (error.kind() == Error::kUnknown) {
        connection->close(error.what());
        break;
      }
      spdlog::warn("reading the vault for its new mirror: {}", error.what());
      lost_.insert(extents_[index]);
      note_received(mirror, index);
    }
  }
  connection->close("the gang is over");
  co_await calls.join();
}

bool Writer::may_send(const Cursor& cursor, size_t end, uint64_t max_bytes_in_flight) const {
  return cursor.sent < end && cursor.sent - cursor.received < kMaxFramesInFlight &&
         offset_of(cursor.sent) - offset_of(cursor.received) < queue_limit(max_bytes_in_flight);
}

Task<> Writer::send(Mirror& mirror, net::ConnectionPtr connection, size_t index, Frame frame) {
  proto::PutFrame request;
  request.set_gang(log_->gang());
  request.set_log(log_->id());
  request.set_extent(extents_[index].bits);
  const size_t allowances = std::min(allowances_->size(), mirror.allowances + kMaxAllowancesInCall);
  request.mutable_allowances()->Add(allowances_->begin() + mirror.allowances,
                                    allowances_->begin() + allowances);
  try {
    const auto reply =
        co_await connection->bulk_lane().call_with<proto::FramePut>(request, frame.bytes());
    mirror.allowances = std::max(mirror.allowances, allowances);
    if (reply.body.is_recovering()) mirror_recovers_until_ = now() + kMirrorRecoversFor;
    note_received(mirror, index);
  } catch (const Error& error) {
    mirror.refused_for_leader |= error.kind() == Error::kConflict;
    connection->close(error.what());
  }
}

void Writer::note_received(Mirror& mirror, size_t index) {
  Cursor& cursor = index < mirror.joined_at ? mirror.backlog : mirror.tail;
  cursor.received_early.insert(index);
  while (cursor.received_early.erase(cursor.received) != 0) ++cursor.received;
  replicated_.reach(mirror.tail.received);
  size_t slowest = extents_.size();
  for (const Mirror& each : mirrors_) slowest = std::min(slowest, each.tail.received);
  while (latest_.size() > extents_.size() - slowest) latest_.pop_front();
  appended_.notify();
  progress_.notify();
}

void Writer::note_synced(size_t frames) {
  replicated_.reach(frames);
  synced_.reach(frames);
}

void Writer::Watermark::reach(size_t count) {
  frames = std::max(frames, count);
  for (; !waiting.empty() && waiting.front().first < frames; waiting.pop_front()) {
    waiting.front().second();
  }
}

}  // namespace gangway::replication
