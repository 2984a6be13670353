#include "client/reader/hub_channel.h"

#include <fmt/format.h>

#include <map>

#include "base/try.h"
#include "proto/site.pb.h"

namespace headwater {

using proto::Answer;

namespace {

Error ErrorOf(const Answer::Failure& failure) {
  if (failure.gone()) return {ErrorCode::kNotFound, failure.message()};
  return {failure.lasting() ? ErrorCode::kRefused : ErrorCode::kUnavailable, failure.message()};
}

}  // namespace

Status HubChannel::Connect() {
  return Search([] { return Status(); });
}

Status HubChannel::Search(const std::function<Status()>& attempt) {
  proto::FromSite hello;
  hello.mutable_hello()->set_reader(true);
  std::map<std::string, std::string> failures;
  const AddressBook& book = dialer_.book();
  const auto has_untried = [&] {
    for (std::size_t at = 0; at < book.size(); ++at) {
      if (!failures.contains(book.address(at))) return true;
    }
    return false;
  };
  while (has_untried()) {
    Status status = channel_.Dial(dialer_, address_);
    if (status.ok()) status = channel_.Write(hello);
    if (status.ok()) status = attempt();
    if (status.ok() || status.error().code == ErrorCode::kRefused) {
      dialer_.Found(address_);
      return status;
    }
    failures[address_] = status.error().message;
  }
  dialer_.Found(address_);
  std::string causes;
  for (const auto& [address, cause] : failures) causes += (causes.empty() ? "" : "; ") + cause;
  return Error{ErrorCode::kUnavailable, causes};
}

Result<Answer> HubChannel::Ask(const proto::Question& question, Answer::KindCase expected) {
  Answer answer;
  const auto exchange = [&] { return Exchange(question, answer); };
  if (!channel_.is_open()) {
    HW_TRY(Search(exchange));
  } else if (const Status status = exchange(); !status.ok()) {
    // The hub may have closed a connection that lay idle, and no question changes the run.
    HW_TRY(channel_.timed_out() ? status : Search(exchange));
  }
  if (answer.has_failure()) return ErrorOf(answer.failure());
  if (answer.kind_case() != expected) return Broken("an answer to another question");
  return answer;
}

Status HubChannel::Exchange(proto::Question question, Answer& answer) {
  question.set_origin(origin_);
  question.set_allow_old(manner_.allow_old);
  question.set_on_budget(manner_.on_budget);
  Status status = channel_.Write(question);
  if (status.ok()) status = channel_.Read(answer, body_);
  if (!status.ok()) return Lost(status.error());
  if (origin_ == 0) origin_ = answer.origin();
  if (answer.origin() != 0 && answer.origin() != origin_) {
    channel_.Close();
    // As in HubDialer, only an address that the user gave can refuse for good.
    return Error{dialer_.book().given(address_) ? ErrorCode::kRefused : ErrorCode::kUnavailable,
                 fmt::format("the hub at {} now has another run, as after `init --from-backup`. To "
                             "read that run, start this reader again",
                             address_)};
  }
  // A head that is cut off from its other machines can't know that a spare has taken its place.
  if (answer.has_failure() && !answer.failure().lasting() && dialer_.book().size() > 1) {
    channel_.Close();
    return Error{ErrorCode::kUnavailable, answer.failure().message()};
  }
  if (!answer.has_redirect()) return {};
  channel_.Close();
  dialer_.book().FavourMachine(answer.redirect());
  return Error{ErrorCode::kUnavailable, fmt::format("{} isn't the hub's head", address_)};
}

Status HubChannel::Pull(const proto::Question& question, ValueTaker& part) {
  HW_TRY(Ask(question, Answer::kValues));
  for (Answer frame;;) {
    if (body_.empty() || body_.size() % sizeof(float) != 0 ||
        body_.size() / sizeof(float) > part.values_left()) {
      return Broken("values that don't fit its model");
    }
    if (Status added = part.Add(body_); !added.ok()) {
      channel_.Close();
      return added;
    }
    if (part.values_left() == 0) return {};
    if (const Status read = channel_.Read(frame, body_); !read.ok()) return Lost(read.error());
    if (frame.has_failure()) return ErrorOf(frame.failure());
    if (!frame.has_values()) return Broken("an answer to another question");
  }
}

void HubChannel::Learn(const google::protobuf::RepeatedPtrField<std::string>& addresses) {
  for (const std::string& address : addresses) dialer_.book().Learn(address);
}

Result<AddressBook> HubChannel::FindWayTo(const std::string& machine) {
  return AddressBook::Parse(channel_.FindWayTo(dialer_, machine));
}

Error HubChannel::Lost(const Error& cause) const {
  return {ErrorCode::kUnavailable, fmt::format("lost the hub at {}: {}", address_, cause.message)};
}

Error HubChannel::Broken(std::string_view what) {
  channel_.Close();
  return {ErrorCode::kCorrupt, fmt::format("the hub at {} sent {}", address_, what)};
}

}  // namespace headwater
