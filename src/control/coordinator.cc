#include "control/coordinator.h"

#include "control/reconciler.h"
#include "control/standby.h"

namespace gangway::control {

Coordinator::Coordinator(net::Network& network, ledger::Ledger& ledger, ledger::Election& election,
                         Settings settings)
    : network_(network), election_(election), settings_(std::move(settings)), records_(ledger) {}

Task<> Coordinator::run() {
  spawn("standing by", stand_by(network_, records_, election_));
  for (;;) {
    const ledger::Term term = co_await election_.win();
    const auto reconciler =
        std::make_shared<Reconciler>(settings_, records_, election_, term, network_);
    reconciler_ = reconciler;
    co_await reconciler->serve();
    reconciler_.reset();
    spawn("ending a term", [reconciler] { return reconciler->cluster.term.join(); });
  }
}

bool Coordinator::leading() const { return reconciler_ && !reconciler_->cluster.term.over(); }

std::shared_ptr<Reconciler> Coordinator::reconciler() const {
  if (!leading()) throw not_leader();
  return reconciler_;
}

Task<std::shared_ptr<Reconciler>> Coordinator::confirmed_reconciler() {
  if (leading()) co_await catch_up();
  co_return reconciler();
}

}  // namespace gangway::control
