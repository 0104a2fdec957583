#include "rack/ledger_pacer.h"

#include "proto/rack.pb.h"

namespace gangway::rack {
namespace {

// A leader may stop granting while a call is in its queue, and a guest may need that call to start.
constexpr Duration kMaxWait = 5s;

proto::CallBytes to_proto(ledger::CallBytes bytes) {
  proto::CallBytes message;
  message.set_out(bytes.out);
  message.set_in(bytes.in);
  return message;
}

struct Progress {
  bool answered = false;
  bool crossed = false;
  CondVar changed;
};

// It runs on after its caller has stopped waiting, since a late grant must be released too.
Task<> ask_and_release(net::ConnectionPtr leader, ledger::CallBytes bytes,
                       std::shared_ptr<Progress> progress) {
  proto::AskCallGrant request;
  *request.mutable_bytes() = to_proto(bytes);
  proto::ReleaseCall report;
  co_await try_await(leader->call<proto::CallBytes>(request, 24h), *report.mutable_granted());
  progress->answered = true;
  progress->changed.notify();
  if (report.granted().ByteSizeLong() == 0) co_return;
  co_await progress->changed.until([&] { return progress->crossed; });
  leader->tell(report);
}

}  // namespace

void LedgerPacer::use(net::ConnectionPtr leader) {
  if (leader_) leader_->close("another connection replaces it");
  leader_ = std::move(leader);
}

Task<LedgerPacer::Release> LedgerPacer::acquire(ledger::CallBytes bytes) {
  const auto progress = std::make_shared<Progress>();
  if (leader_ && leader_->is_open()) {
    spawn("asking for a grant", ask_and_release(leader_, bytes, progress));
    co_await progress->changed.until([&] { return progress->answered; }, now() + kMaxWait);
  }
  co_return [progress] {
    progress->crossed = true;
    progress->changed.notify();
  };
}

void LedgerPacer::charge(ledger::CallBytes bytes) {
  proto::ReleaseCall report;
  *report.mutable_extra() = to_proto(bytes);
  if (leader_) leader_->tell(report);
}

}  // namespace gangway::rack
