#include "transfer/sender_context.h"

namespace gangway::transfer {

std::shared_ptr<SenderContext> SenderContext::lock_or_make(std::weak_ptr<SenderContext>& host) {
  std::shared_ptr<SenderContext> context = host.lock();
  if (!context) host = context = std::make_shared<SenderContext>();
  return context;
}

void SenderContext::keep_for_the_next(std::shared_ptr<SenderContext> context) {
  // A host's next guest may have to wait for many of other hosts' guests.
  constexpr Duration kIdleLife = 1min;
  spawn("keeping bases", [=, held = std::move(context)]() -> Task<> { co_await sleep(kIdleLife); });
}

}  // namespace gangway::transfer
