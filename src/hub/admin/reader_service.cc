#include "hub/admin/reader_service.h"

#include <algorithm>
#include <future>

#include "base/convert.h"
#include "base/try.h"
#include "monitor/picture_json.h"
#include "proto/reader.pb.h"

namespace headwater {
namespace {

// A reader that sends or takes nothing for this long loses its place.
constexpr Duration kPatience = std::chrono::seconds(30);
constexpr std::size_t kValueFrameBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxQuestionBytes = 4096;
constexpr std::uint32_t kMaxEntries = 1024;
constexpr std::size_t kMaxAnswerBytes = std::size_t{1} << 20;

void CloseSoon(const std::shared_ptr<Channel>& channel) {
  asio::post(channel->executor(), [channel] { channel->Close(); });
}

proto::Answer FailureOf(const Error& error) {
  proto::Answer answer;
  // Damage to this hub's disk is repaired from the others.
  answer.mutable_failure()->set_lasting(error.code != ErrorCode::kUnavailable &&
                                        error.code != ErrorCode::kCorrupt);
  answer.mutable_failure()->set_gone(error.code == ErrorCode::kNotFound);
  answer.mutable_failure()->set_message(error.message);
  return answer;
}

Result<proto::Answer> AnswerOf(const Result<Version>& version) {
  HW_TRY(version);
  proto::Answer answer;
  *answer.mutable_version() = ToProto(*version);
  return answer;
}

// One reader's questions and answers, as blocking calls on a thread of its own.
class Conversation {
 public:
  Conversation(std::shared_ptr<Channel> channel, HubView* hub, StripeView& stripe,
               const ClusterConfig& config, std::atomic<int>& model_reads)
      : channel_(std::move(channel)),
        hub_(hub),
        stripe_(stripe),
        config_(config),
        model_reads_(model_reads) {}

  void Run(bool is_served) {
    asio::post(channel_->executor(),
               [channel = channel_] { channel->LimitFrames(kMaxQuestionBytes, 0); });
    proto::Question question;
    Bytes body;
    const auto is_asked = [&] {
      return Await([&] { return channel_->Read(question, body); }).ok();
    };
    while (is_served && is_asked() && Reply(question).ok()) {
    }
    if (!is_served && is_asked()) {
      std::ignore = Send(FailureOf(
          {ErrorCode::kUnavailable,
           fmt::format(
               "this machine has {} readers' connections, which is the limit. A reader that "
               "holds a version takes two",
               ReaderService::kMaxConnections)}));
    }
    CloseSoon(channel_);
  }

 private:
  template <typename Operation>
  Status Await(Operation operation) {
    // asio::use_future would start a thread pool of its own.
    std::promise<Status> promise;
    std::future<Status> done = promise.get_future();
    asio::co_spawn(
        channel_->executor(), operation,
        [promise = std::move(promise)](const std::exception_ptr& thrown, Status status) mutable {
          promise.set_value(thrown ? Error{ErrorCode::kIo, "out of memory"} : std::move(status));
        });
    if (done.wait_for(kPatience) != std::future_status::ready) CloseSoon(channel_);
    return done.get();
  }

  Status Send(proto::Answer answer, ByteView body = {}) {
    if (hub_ != nullptr) {
      if (const auto origin = hub_->Origin(); origin.ok()) answer.set_origin(*origin);
    }
    return Await([&] { return channel_->Write(answer, body); });
  }

  Status Send(const Result<proto::Answer>& answer) {
    return Send(answer.ok() ? *answer : FailureOf(answer.error()));
  }

  Status SendLarge(const Result<proto::Answer>& answer) {
    if (on_budget_ && answer.ok()) stripe_.Charge(answer->ByteSizeLong());
    return Send(answer);
  }

  [[nodiscard]] std::size_t MostAtOnce() const {
    return on_budget_ ? std::min(kMaxAnswerBytes, stripe_.MostAtOnce()) : kMaxAnswerBytes;
  }

  // Other stripes give only values, which the reader checks against a digest from the head.
  Status CheckRun(std::uint64_t expected, bool only_looks) {
    if (expected == 0 || hub_ == nullptr) return {};
    const Result<std::uint64_t> origin = hub_->Origin();
    if (!origin.ok()) return only_looks ? Status() : origin.error();
    if (*origin == expected) return {};
    return Error{ErrorCode::kRefused, "the question is for another run"};
  }

  Status Reply(const proto::Question& question) {
    if (const Status member = channel_->JudgeMember(); !member.ok())
      return Send(FailureOf(member.error()));
    const bool only_looks = question.has_look() || question.kind_case() == proto::Question::kStatus;
    if (const Status known = channel_->KnowsWhoIsRevoked();
        !known.ok() && !only_looks && !question.has_begin())
      return Send(FailureOf(known.error()));
    if (const Status same = CheckRun(question.origin(), only_looks); !same.ok())
      return Send(FailureOf(same.error()));
    on_budget_ = question.on_budget();
    if (question.has_pull()) return SendPart(question.pull());
    if (question.has_hold()) return Send(Hold(question.hold()));
    if (hub_ == nullptr) return Send(Redirect());
    disk_ = question.allow_old() ? HubView::Disk::kAny : HubView::Disk::kRecovered;
    switch (question.kind_case()) {
      case proto::Question::kNewest:
        return Send(AnswerOf(hub_->Newest(disk_)));
      case proto::Question::kModel:
        return Send(Model(hub_->Newest(disk_)));
      case proto::Question::kModelOf:
        return Send(Model(hub_->VersionAt(question.model_of(), disk_)));
      case proto::Question::kHistory:
        return Send(History());
      case proto::Question::kOrder:
        return Send(Submit(question.order()));
      case proto::Question::kData:
        return Send(Data(question.data()));
      case proto::Question::kQuarantines:
        return Send(Quarantined());
      case proto::Question::kEntries:
        return SendLarge(Entries(question.entries()));
      case proto::Question::kModelFiles:
        return SendLarge(ModelFiles(question.model_files()));
      case proto::Question::kSnapshot:
        return SendLarge(Snapshot(question.snapshot()));
      case proto::Question::kLookup:
        return Send(Lookup(question.lookup()));
      case proto::Question::kStatus:
        return Send(State());
      case proto::Question::kLook:
        return Send(Look(question.look()));
      case proto::Question::kFind:
        return Send(Find(question.find()));
      case proto::Question::kAcknowledgedWithinMs:
        return Send(Acknowledged(std::chrono::milliseconds(question.acknowledged_within_ms())));
      case proto::Question::kAccess:
        return Send(Access());
      case proto::Question::kVouch:
        return Send(Vouch());
      case proto::Question::kBegin:
        return Send(BeginRun(!question.begin()));
      case proto::Question::kVoters:
        return Send(Electorate());
      case proto::Question::kRest:
        return Send(Rest(question.rest()));
      default:
        return Error{ErrorCode::kInvalid, "an unknown question"};
    }
  }

  [[nodiscard]] proto::Answer Access() const {
    proto::Answer answer;
    answer.mutable_access()->set_cluster_file(hub_->ClusterFile());
    answer.mutable_access()->set_revocations(channel_->revocations());
    return answer;
  }

  Result<proto::Answer> Entries(const proto::Question::Entries& wanted) {
    const auto manifests = hub_->Manifests(std::max<std::uint64_t>(wanted.first_index(), 1),
                                           std::min(wanted.most(), kMaxEntries), disk_);
    HW_TRY(manifests);
    proto::Answer answer;
    proto::Answer::Entries& entries = *answer.mutable_entries();
    const std::size_t most_bytes = MostAtOnce();
    std::size_t bytes = 0;
    for (const std::string& manifest : *manifests) {
      bytes += manifest.size();
      if (bytes > most_bytes && entries.manifests_size() > 0) break;
      entries.add_manifests(manifest);
    }
    entries.set_more(bytes > most_bytes || manifests->size() == kMaxEntries);
    return answer;
  }

  Result<proto::Answer> ModelFiles(std::uint64_t from) {
    if (from == 0 || model_files_.empty()) {
      Result<std::string> packed = hub_->ModelFiles();
      HW_TRY(packed);
      model_files_ = *std::move(packed);
    }
    proto::Answer answer;
    answer.set_model_files(model_files_.substr(std::min(from, model_files_.size()), MostAtOnce()));
    if (answer.model_files().empty()) std::string().swap(model_files_);
    return answer;
  }

  Result<proto::Answer> Snapshot(std::uint64_t from) {
    if (from == 0 || !snapshot_) {
      Result<proto::Answer::Snapshot> whole = hub_->Snapshot(disk_);
      HW_TRY(whole);
      snapshot_ = *std::move(whole);
    }
    const std::string& bytes = snapshot_.value().bytes();
    proto::Answer answer;
    answer.mutable_snapshot()->set_index(snapshot_.value().index());
    answer.mutable_snapshot()->set_bytes(bytes.substr(std::min(from, bytes.size()), MostAtOnce()));
    if (from >= bytes.size()) snapshot_.reset();
    return answer;
  }

  Result<proto::Answer> Find(const proto::LedgerQuery& query) {
    const DeltaId delta = FromProto(query.delta());
    if (query.has_delta() && (delta.incarnation == 0 || delta.sequence == 0)) {
      return Error{ErrorCode::kInvalid, "no delta can have the id " + delta.Text() +
                                            ": incarnations and sequences count from 1"};
    }
    auto findings = hub_->Find(query, disk_);
    HW_TRY(findings);
    proto::Answer answer;
    *answer.mutable_findings() = *std::move(findings);
    return answer;
  }

  Result<proto::Answer> Lookup(const proto::DeltaId& delta) {
    proto::LedgerQuery query;
    *query.mutable_delta() = delta;
    auto answer = Find(query);
    HW_TRY(answer);
    answer->set_verdict(answer->findings().findings(0).verdict());
    return answer;
  }

  proto::Answer Look(const proto::Look& look) {
    proto::Answer answer;
    *answer.mutable_picture() = hub_->Look(look);
    return answer;
  }

  Result<proto::Answer> Acknowledged(Duration patience) {
    const auto acknowledged = hub_->Acknowledged(std::min(patience, kPatience));
    HW_TRY(acknowledged);
    proto::Answer answer;
    *answer.mutable_acknowledged() = *acknowledged;
    return answer;
  }

  Result<proto::Answer> Rest(const proto::Question::Rest& question) {
    if (!MayOperate(channel_->peer())) return Error{ErrorCode::kRefused, kOnlyOperators};
    const auto rest = hub_->Rest(question);
    HW_TRY(rest);
    proto::Answer answer;
    *answer.mutable_rest() = *rest;
    return answer;
  }

  Result<proto::Answer> Electorate() {
    const auto voters = hub_->Electorate();
    HW_TRY(voters);
    proto::Answer answer;
    *answer.mutable_voters() = *voters;
    return answer;
  }

  Result<proto::Answer> Vouch() {
    if (!MayOperate(channel_->peer())) return Error{ErrorCode::kRefused, kOnlyOperators};
    HW_TRY(hub_->Vouch());
    proto::Answer answer;
    answer.set_vouched(true);
    return answer;
  }

  Result<proto::Answer> BeginRun(bool only_asks) {
    if (!MayOperate(channel_->peer())) return Error{ErrorCode::kRefused, kOnlyOperators};
    const Result<bool> has_begun = hub_->BeginRun(only_asks);
    HW_TRY(has_begun);
    proto::Answer answer;
    answer.set_begun(*has_begun);
    return answer;
  }

  proto::Answer State() {
    proto::Look look;
    look.set_sites(proto::Look::OWN_SITES);
    const proto::Picture picture = hub_->Look(look);
    proto::Answer answer;
    answer.set_status_json(OneLine(HubJson(picture, picture.self())));
    return answer;
  }

  proto::Answer Redirect() {
    const std::vector<std::string> addresses = stripe_.addresses();
    proto::Answer answer;
    answer.set_redirect(addresses.empty() ? "" : addresses.front());
    return answer;
  }

  Result<proto::Answer> Data(const proto::DataQuery& query) {
    auto data = hub_->Data(query, disk_);
    HW_TRY(data);
    proto::Answer answer;
    *answer.mutable_data() = *std::move(data);
    return answer;
  }

  Result<proto::Answer> Submit(proto::Order order) {
    const Identity& peer = channel_->peer();
    if (order.has_evaluation()) {
      // A broken site could otherwise speak for the versions that it has ruined.
      if (peer.role == Role::kSite) {
        return Error{ErrorCode::kRefused,
                     "a site's credential may not report figures; get a reader's with `headwater "
                     "issue DIR --reader NAME`"};
      }
      order.mutable_evaluation()->set_reporter(peer.role == Role::kReader ? peer.name
                                                                          : peer.Holder());
    } else if (!MayOperate(peer)) {
      return Error{ErrorCode::kRefused, kOnlyOperators};
    }
    order.DiscardUnknownFields();
    const Result<proto::OrderState> state = hub_->Submit(order);
    HW_TRY(state);
    proto::Answer answer;
    *answer.mutable_order() = *state;
    return answer;
  }

  Result<proto::Answer> Hold(std::uint64_t version) {
    auto held = stripe_.Hold(version);
    HW_TRY(held);
    held_ = *std::move(held);
    proto::Answer answer;
    answer.set_held(true);
    return answer;
  }

  Result<proto::Answer> Quarantined() {
    auto list = hub_->Quarantined();
    HW_TRY(list);
    proto::Answer answer;
    *answer.mutable_quarantines() = *std::move(list);
    return answer;
  }

  Result<proto::Answer> History() {
    auto history = hub_->History();
    HW_TRY(history);
    proto::Answer answer;
    *answer.mutable_history() = *std::move(history);
    return answer;
  }

  Result<proto::Answer> Model(const Result<Version>& version) {
    HW_TRY(version);
    return Model(ToProto(*version));
  }

  Result<proto::Answer> Model(const Result<proto::Version>& version) {
    HW_TRY(version);
    const std::vector<std::string> addresses = stripe_.addresses();
    if (addresses.size() != config_.stripes) {
      return Error{ErrorCode::kUnavailable, "the hub is waiting for its stripes"};
    }
    const auto tensors = hub_->Tensors();
    HW_TRY(tensors);
    proto::Answer answer;
    *answer.mutable_model()->mutable_version() = *version;
    *answer.mutable_model()->mutable_spec() = ToProto(*tensors);
    answer.mutable_model()->mutable_stripe_addresses()->Assign(addresses.begin(), addresses.end());
    return answer;
  }

  Status SendPart(const proto::Question::Pull& pull) {
    Status status;
    if (++model_reads_ > ReaderService::kMaxModelReads) {
      status = Error{ErrorCode::kUnavailable,
                     "the hub is sending its model to other readers; try again shortly"};
    } else if (pull.stripe() != stripe_.stripe()) {
      status = Error{ErrorCode::kUnavailable, "the stripe has moved to another machine; try again"};
    } else {
      const StripeView::Sink send = std::bind_front(&Conversation::SendValues, this);
      status = stripe_.ReadValues(pull, [&](ByteView values) {
        return on_budget_ ? stripe_.SendOnBudget(values, send) : send(values);
      });
    }
    --model_reads_;
    if (status.ok()) return {};
    // Damage on this disk is being repaired, and says nothing about the question.
    const Error& error = status.error();
    return Send(
        FailureOf({error.code == ErrorCode::kNotFound ? error.code : ErrorCode::kUnavailable,
                   error.message}));
  }

  Status SendValues(ByteView values) {
    proto::Answer answer;
    answer.mutable_values();
    while (!values.empty()) {
      const std::size_t size = std::min(values.size(), kValueFrameBytes);
      HW_TRY(Send(answer, values.first(size)));
      values = values.subspan(size);
    }
    return {};
  }

  std::shared_ptr<Channel> channel_;
  HubView* hub_;
  StripeView& stripe_;
  const ClusterConfig& config_;
  std::atomic<int>& model_reads_;
  StripeView::Held held_;
  std::string model_files_;                          // While they are being sent.
  std::optional<proto::Answer::Snapshot> snapshot_;  // Likewise.
  HubView::Disk disk_ = HubView::Disk::kRecovered;   // These two are for the present question.
  bool on_budget_ = false;
};

}  // namespace

ReaderService::ReaderService(HubView* hub, StripeView& stripe, ClusterConfig config)
    : hub_(hub), stripe_(stripe), config_(std::move(config)) {}

ReaderService::~ReaderService() { Stop(); }

void ReaderService::Serve(std::shared_ptr<Channel> channel) {
  const std::lock_guard lock(mutex_);
  sessions_.remove_if([](const Session& session) { return session.finished.load(); });
  const Role role = channel->peer().role;
  const bool is_operators = role != Role::kSite && role != Role::kReader;
  const auto has_room = [&](bool is_served) {
    return kMaxConnections > std::ranges::count_if(sessions_, [&](const Session& each) {
             return each.is_operators == is_operators && each.is_served == is_served;
           });
  };
  const bool is_served = has_room(true);
  if (stopped_ || !has_room(is_served)) {
    channel->Close();
    return;
  }
  Session& session = sessions_.emplace_back();
  session.channel = channel;
  session.is_operators = is_operators;
  session.is_served = is_served;
  session.thread = std::jthread([this, &session, channel = std::move(channel)]() mutable {
    Conversation(std::move(channel), hub_, stripe_, config_, model_reads_).Run(session.is_served);
    session.finished = true;
  });
}

void ReaderService::Stop() {
  std::list<Session> closing;
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    closing.swap(sessions_);
  }
  for (const Session& session : closing) {
    if (const auto channel = session.channel.lock()) CloseSoon(channel);
  }
}

}  // namespace headwater
