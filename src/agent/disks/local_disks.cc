#include "agent/disks/local_disks.h"

#include "agent/domains/domain_moves.h"
#include "guest/local_guest.h"
#include "transfer/wire.h"

namespace gangway::agent {

using net::Allow;
using net::Call;

namespace {

constexpr Duration kConfirmInterval = 5s;

// The ledger has no record of a staged domain, so this makes one of what it knows and is told.
Task<proto::GuestRecord> confirm_staging(rack::Member& member, proto::BeginFiles request,
                                         std::string source) {
  constexpr int kMaxFiles = 64;
  const proto::BeginFiles::Staging& staging = request.staging();
  const proto::StagedGuest staged =
      (co_await member.ledger().check_staging(staging.gang(), request.guest())).guest();
  if (staged.source() != source || staged.destination() != member.name() || staged.uuid().empty() ||
      staging.read_files_size() + staging.written_files_size() > kMaxFiles) {
    throw Error(Error::kDenied, "the ledger has no such staging from {}", source);
  }
  proto::GuestRecord record;
  record.mutable_move()->set_id(request.move());
  record.mutable_move()->set_gang(staging.gang());
  proto::GuestDefinition& guest = *record.mutable_definition();
  guest.set_name(staged.guest());
  guest.set_isolated(!staged.dedup_domain().empty());
  guest.set_tenant(staged.dedup_domain().substr(staged.dedup_domain().find(' ') + 1));
  proto::LibvirtDomain& domain = *guest.mutable_libvirt();
  domain.set_uuid(staged.uuid());
  domain.set_has_local_disks(!staging.written_files().empty());
  for (const std::string& path : staging.read_files()) domain.add_local_files()->set_path(path);
  for (const std::string& path : staging.written_files()) {
    domain.add_local_files()->set_path(path);
    domain.mutable_local_files()->rbegin()->set_is_written(true);
  }
  co_return record;
}

Task<proto::GuestRecord> confirm(move::Host& host, proto::BeginFiles request, std::string source) {
  if (request.has_staging()) co_return co_await confirm_staging(host.member, request, source);
  const proto::GuestRecord record =
      co_await confirm_arrival(host.ledger, request.guest(), MoveId{request.move()}, source);
  co_await host.member.gang_of_drain(record.move().gang());
  co_return record;
}

Task<bool> has_ended(move::Host& host, proto::BeginFiles request, std::string source) {
  if (request.has_staging()) {
    const auto error = co_await try_await(confirm_staging(host.member, request, source));
    co_return error && error->kind() == Error::kDenied;
  }
  const MoveId move{request.move()};
  std::optional<proto::GuestRecord> latest;
  const auto error = co_await try_await(host.ledger.confirm(request.guest(), move), latest);
  co_return !error && (!latest || latest->move().id() != move);
}

}  // namespace

void LocalDisks::route(net::Router& router, const bool& is_ready) {
  router.on<proto::BeginFiles>(Allow::kHosts, [this, &is_ready](auto& request, Call& call) {
    if (!is_ready) throw Error(Error::kUnknown, "its daemon is still starting");
    return begin(request, call.connection);
  });
  const auto route =
      [&]<typename Reply, typename Request>(Task<Reply> (ArrivingFiles::*handler)(Request)) {
        router.on<Request>(Allow::kHosts, [handler](auto& request, Call& call) -> Task<Reply> {
          const auto files = transfer::move_of<ArrivingFiles>(call);
          co_return co_await std::invoke(handler, files, request);
        });
      };
  route(&ArrivingFiles::open);
  route(&ArrivingFiles::take);
  route(&ArrivingFiles::seal);
  route(&ArrivingFiles::read_back);
  route(&ArrivingFiles::close);
  route(&ArrivingFiles::compare);
  router.on<proto::PullBlocks>(Allow::kHosts,
                               [](auto& pull, Call& call) -> Task<proto::PulledBlocks> {
                                 const auto link = transfer::move_of<FileLink>(call);
                                 co_return co_await link->answer(pull, call);
                               });
  router.on<proto::FetchChunks>(Allow::kOwnRack,
                                [this](auto& request, Call& call) -> Task<proto::FetchedChunks> {
                                  const auto found = arrivals_.by_gang.find(request.gang());
                                  if (found == arrivals_.by_gang.end())
                                    co_return proto::FetchedChunks();
                                  const std::shared_ptr<RackChunks> chunks = found->second;
                                  co_return co_await chunks->serve(request, call);
                                });
}

// A move inside a rack shares nothing, as with pages: see docs/security.md.
Task<FileSource> LocalDisks::describe(net::ConnectionPtr connection, std::string gang,
                                      proto::GuestDefinition guest) {
  FileSource source{std::move(connection), guest.name(), guest::isolated_tenant_of(guest)};
  const auto session = source.session = co_await arrivals_.dedup.session(gang, source.dedup_domain);
  if (!session->is_sharing() || source.connection->peer().rack == session->rack()) co_return source;
  if (arrivals_.by_gang.contains(gang)) {
    source.rack = arrivals_.by_gang.at(gang);
    co_return source;
  }
  const auto chunks = arrivals_.by_gang[gang] = std::make_shared<RackChunks>(parts_, session);
  spawn("sharing chunks", [this, gang, chunks]() -> Task<> {
    co_await try_await(chunks->run());
    arrivals_.by_gang.erase(gang);
  });
  source.rack = chunks;
  co_return source;
}

Task<proto::Done> LocalDisks::begin(proto::BeginFiles request, net::ConnectionPtr source) {
  if (source->has_state()) throw Error(Error::kConflict, "this connection is in use");
  source->state<std::weak_ptr<ArrivingFiles>>();
  const MoveId move{request.move()};
  const proto::GuestRecord record = co_await confirm(parts_.host, request, source->peer().name);
  FileSource described = co_await describe(source, record.move().gang(), record.definition());
  described.is_staging = request.has_staging();

  std::erase_if(parts_.staged,
                [&](const auto& each) { return !parts_.host.member.is_staging(each.first); });
  std::erase_if(arrivals_.by_move, [](const auto& each) { return each.second.expired(); });
  if (!source->is_open() || arrivals_.by_move.contains(move))
    throw Error(Error::kConflict, "the files of that move are coming already");
  const auto files = std::make_shared<ArrivingFiles>(arrivals_, record, std::move(described));
  arrivals_.by_move[move] = files;
  source->state<std::weak_ptr<ArrivingFiles>>() = files;
  source->expect_congestion();
  // A source that has frozen must not keep the room, or other moves' paths.
  spawn("watching a move's files", [&host = parts_.host, source, files, request]() -> Task<> {
    const auto confirm = [&]() -> Task<Duration> {
      if (co_await has_ended(host, request, source->peer().name))
        source->close("its move has ended");
      co_return kConfirmInterval;
    };
    const auto watch = [&]() -> Task<> { co_await source->watch(); };
    co_await with_periodic(watch(), confirm);
  });
  co_return proto::Done();
}

std::shared_ptr<ArrivingFiles> LocalDisks::find(uint64_t move) const {
  const auto found = arrivals_.by_move.find(move);
  const auto files = found != arrivals_.by_move.end() ? found->second.lock() : nullptr;
  if (!files || files->is_staging())
    throw Error(Error::kConflict, "the copy of its local files has been broken off");
  return files;
}

std::shared_ptr<ArrivingFiles> LocalDisks::files_of(const proto::GuestRecord& record) const {
  return record.definition().libvirt().local_files().empty() ? nullptr : find(record.move().id());
}

}  // namespace gangway::agent
