#include "transfer/destination.h"

namespace gangway::transfer {

void Destination::check_not_abandoned() const {
  if (is_abandoned()) throw Error(Error::kFailed, "the move is over");
}

Task<net::WithPayload<proto::Fetched>> Destination::call_neighbour(std::string host,
                                                                   proto::Fetch request) const {
  dedup::RackPeers& peers = session->peers();
  net::WithPayload<proto::Fetched> reply;
  const auto call = [&]() -> Task<> {
    reply = co_await (request.only_ask() || request.urgent()
                          ? peers.call<proto::Fetched>(host, request)
                          : peers.call_in_bulk<proto::Fetched>(host, request));
  };
  for (;;) {
    check_not_abandoned();
    if (!peers.is_live(host) || !co_await try_await(call())) co_return reply;
    if (peers.is_live(host)) co_await peers.back_off();
  }
}

}  // namespace gangway::transfer
