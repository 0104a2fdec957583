#include "drain/coordinator.h"

#include "drain/office.h"
#include "drain/understudy.h"

namespace gangway::drain {

Coordinator::Coordinator(net::Network& network, ledger::Ledger& ledger, ledger::Election& election,
                         Settings settings)
    : network_(network), election_(election), settings_(std::move(settings)), records_(ledger) {}

Task<> Coordinator::run() {
  spawn("standing by", understudy(network_, records_, election_));
  for (;;) {
    const ledger::Term term = co_await election_.win();
    const auto office = std::make_shared<Office>(settings_, records_, election_, term, network_);
    office_ = office;
    co_await office->serve();
    office_.reset();
    spawn("leaving office", [office] { return office->cluster.tenure.join(); });
  }
}

bool Coordinator::leading() const { return office_ && !office_->cluster.tenure.over(); }

std::shared_ptr<Office> Coordinator::office() const {
  if (!leading()) throw deposed();
  return office_;
}

Task<std::shared_ptr<Office>> Coordinator::confirmed_office() {
  if (leading()) co_await catch_up();
  co_return office();
}

}  // namespace gangway::drain
