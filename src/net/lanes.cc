#include "net/lanes.h"

#include "net/network.h"

namespace gangway::net {

Lanes::Lanes(Network& network, Router& router) : network_(network) {
  router.on<proto::AllowLanes>(
      Allow::kHosts, [this](auto& request, Call& call) -> Task<proto::Done> {
        // A connection has one entry at most.
        std::erase_if(allowed_, [&](const auto& entry) {
          return entry.second.expired() || entry.second.lock() == call.connection;
        });
        allowed_[{call.caller().name, request.id()}] = call.connection;
        co_return proto::Done();
      });
  router.on<proto::JoinAsLane>(
      Allow::kHosts, [this](auto& request, Call& call) -> Task<proto::Done> {
        const auto found = allowed_.find({call.caller().name, request.id()});
        const ConnectionPtr first = found != allowed_.end() ? found->second.lock() : nullptr;
        if (!first || first->lane_count() >= kMaxLanes || !first->add_lane(call.connection)) {
          throw Error(Error::kInvalid, "that connection takes no such lane");
        }
        co_return proto::Done();
      });
}

void Lanes::widen_when_busy(Connection& connection, std::string address) {
  if (network_.identity().role != Identity::Role::kHost ||
      connection.peer().role != Identity::Role::kHost) {
    return;
  }
  connection.on_busy = [this, address = std::move(address),
                        widening = std::make_shared<bool>()](Connection& busy) {
    if (busy.lane_count() >= kMaxLanes || std::exchange(*widening, true)) return;
    spawn("adding lanes", [this, address, widening, first = busy.shared_from_this()]() -> Task<> {
      const size_t before = first->lane_count();
      co_await widen(first, address);
      *widening = first->lane_count() == before;  // a failure is not tried again
    });
  };
}

// They come in pairs, because the first connection carries no bulk calls once it has a lane.
Task<> Lanes::widen(ConnectionPtr connection, std::string address) {
  if (connection->lane_count() >= kMaxLanes) co_return;
  proto::AllowLanes allow;
  allow.set_id(random_id());
  const auto add_one = [&](size_t) -> Task<> {
    const ConnectionPtr lane = co_await network_.dial(connection->peer().name, address);
    if (!connection->add_lane(lane)) co_return lane->close("its first connection has closed");
    proto::JoinAsLane join;
    join.set_id(allow.id());
    // Calls that follow this one on the lane are handled after it.
    lane->tell(join);
  };
  if (co_await try_await(connection->call<proto::Done>(allow))) co_return;
  co_await try_await(for_each_index(2, 2, add_one));
}

}  // namespace gangway::net
