#include "client/site/exchange.h"

#include <fmt/format.h>

#include <bit>

#include "base/convert.h"
#include "base/try.h"
#include "numeric/thin_models.h"

namespace headwater {
namespace {

// While this many wait for the worker, the next stays unread. The hub then skips ahead if need be.
constexpr int kMaxModelsQueued = 4;
// A busy machine makes work a little late now and then, which only its receipt needs to say.
constexpr float kWorthAWarning = 0.5;
// Work that is cut back or lost is so for many updates in a row.
constexpr Duration kWarnEvery = std::chrono::minutes(1);

Error OutOfTurn() { return {ErrorCode::kCorrupt, "the hub sent a frame out of turn"}; }

bool IsDue(Instant& warn_at) {
  const bool due = Clock::now() >= warn_at;
  if (due) warn_at = Clock::now() + kWarnEvery;
  return due;
}

// What an update leaves unsent is then only noise, so a site that ends takes no part of it along.
Codec CodecOf(const Session& session) {
  return {.bits = static_cast<double>(session.bits()), .at_random = true};
}

const char* NewsOf(proto::DrainLevel level) {
  if (level == proto::NOT_DRAINED) return "the hub takes updates again";
  if (level == proto::FROZEN) {
    return "the hub is frozen: this site's steps reach no version until the operator resumes the "
           "run, and are refused if the site leaves before that";
  }
  return "the hub is drained: this site's steps reach no version until the operator resumes the "
         "run, or the site leaves";
}

}  // namespace

Exchange::Exchange(TlsContext tls, AddressBook addresses, Session session, Weights& weights,
                   const SiteEvents& events)
    : weights_(weights),
      events_(events),
      session_(std::move(session)),
      link_(std::move(tls), std::move(addresses), *this) {
  link_.Start();
}

void Exchange::Stop() {
  link_.Stop();
  worker_.stop();
  worker_.join();
}

void Exchange::WaitForNews() {
  std::unique_lock lock(mutex_);
  news_.wait_for(lock, std::chrono::milliseconds(100), [this] { return fresh_news_; });
  fresh_news_ = false;
}

void Exchange::OnPlan() {
  const std::scoped_lock lock(mutex_);
  if (session_.OnPlan()) link_.Post([this] { OfferIfDue(); });
}

std::future<void> Exchange::Seal(const Work& work, bool hurry) {
  // Queued under the lock, so that any model that settles this update is queued behind it.
  return Update([&](Session& session) {
    const std::uint64_t update = session.BeginSeal(work);
    const auto sealed = std::make_shared<std::promise<void>>();
    asio::post(worker_, [this, work, hurry, update, sealed, codec = CodecOf(session)] {
      const std::shared_ptr<const CodedVector> codes = weights_.Seal(update, codec, hurry);
      link_.Post([this, work, update, codes] {
        if (events_.on_update) {
          events_.on_update(update, work.first_step, work.first_step + work.steps - 1, work.tokens);
        }
        OnSealed(update, codes);
      });
      sealed->set_value();
    });
    return sealed->get_future();
  });
}

void Exchange::OnSealed(std::uint64_t update, std::shared_ptr<const CodedVector> codes) {
  newest_update_ = std::move(codes);
  newest_update_number_ = update;
  Update([update](Session& session) { session.OnSealed(update); });
  PassOnNews();
  OfferIfDue();
}

void Exchange::OnReset(std::uint64_t refused_update) {
  Update([&](Session& session) { session.OnReset(refused_update); });
}

void Exchange::SetPace(double step_s) {
  if (step_s_.exchange(step_s) > 0) return;
  // Until the hub has a pace, it takes this site for one that only follows the run.
  link_.Post([this] { SendHeartbeat(); });
}

Exchange::ClaimIfDue::~ClaimIfDue() {
  if (!exchange.session_.stock().TakeHurry()) return;
  exchange.link_.Post([to = &exchange] { to->SendHeartbeat(); });
}

Status Exchange::WithRecipe(const std::function<Status(RecipeCheck&)>& change) {
  const std::scoped_lock lock(mutex_);
  Status status = change(session_.recipe());
  if (session_.recipe().TakeHurry()) link_.Post([this] { SendHeartbeat(); });
  return status;
}

void Exchange::SendHeartbeat() {
  if (welcomed_) link_.SendHeartbeat();
}

void Exchange::AnnounceLeaving() {
  link_.Post([this] {
    if (!std::exchange(leaving_, true) && welcomed_) SayLeaving();
  });
}

void Exchange::OnLastWorkSealed() {
  Update([](Session& session) { session.OnLastWorkSealed(); });
  link_.Post([this] { OfferIfDue(); });
}

proto::Hello Exchange::Hello() {
  proto::Hello hello = With([](const View& view) { return view.session.Hello(); });
  if (partial_) partial_->Describe(hello);
  hello.set_unlike_stripes(unlike_stripes_);
  hello.set_upload_seconds(ToSeconds(upload_took_));
  return hello;
}

proto::Heartbeat Exchange::Heartbeat() {
  proto::Heartbeat heartbeat;
  heartbeat.set_step_seconds(step_s_);
  const std::scoped_lock lock(mutex_);
  if (auto claim = session_.stock().Claim()) *heartbeat.mutable_claim() = *std::move(claim);
  if (auto claim = session_.recipe().TakeNewClaim())
    *heartbeat.mutable_recipe() = *std::move(claim);
  return heartbeat;
}

bool Exchange::TakesModel(std::size_t part) const {
  // The head's header opens each download.
  return download_ ? !download_->has(part) : part == 0 && models_queued_ < kMaxModelsQueued;
}

Status Exchange::OnFrame(std::size_t part, const proto::ToSite& frame, ByteView body) {
  Status status = Dispatch(part, frame, body);
  if (!frame.has_chunk()) PassOnNews();
  return status;
}

Status Exchange::Dispatch(std::size_t part, const proto::ToSite& frame, ByteView body) {
  if (frame.has_refusal()) {
    if (!Update([&](Session& session) { return session.OnRefusal(frame.refusal()); }))
      return link_.OnRefusal(frame.refusal());
    Log(true,
        "this site's checkpoint is of an earlier run; it goes on in this one, which began from a "
        "backup");
    return Error{ErrorCode::kCancelled, "it takes this site without its old version"};
  }
  if (frame.has_redirect()) return link_.OnRedirect(frame.redirect());
  if (!welcomed_ && !frame.has_welcome() && !frame.has_heartbeat()) return OutOfTurn();
  switch (frame.kind_case()) {
    case proto::ToSite::kWelcome:
      return OnWelcome(frame.welcome());
    case proto::ToSite::kConstants:
      Update([&](Session& session) { session.OnConstants(frame.constants()); });
      return {};
    case proto::ToSite::kRecipe:
      return WithRecipe([&](RecipeCheck& recipe) {
        recipe.Hear(frame.recipe());
        return Status();
      });
    case proto::ToSite::kAsk:
      return OnAsk(part, frame.ask());
    case proto::ToSite::kModel:
      return part == 0 ? OnModel(frame.model()) : download_->Begin(part, frame.model());
    case proto::ToSite::kChunk:
      return OnChunk(part, frame.chunk(), body);
    case proto::ToSite::kCredit:
      return OnCredit(frame.credit());
    case proto::ToSite::kReceipt:
      return Update([&](Session& session) { return session.OnReceipt(frame.receipt()); });
    case proto::ToSite::kCrew:
      Update([&](Session& session) { session.OnCrew(frame.crew()); });
      return {};
    case proto::ToSite::kPast:
      Update([&](Session& session) { session.OnPast(frame.past()); });
      return {};
    case proto::ToSite::kCall:
      Update([&](Session& session) { session.OnCall(frame.call()); });
      OfferIfDue();
      return {};
    case proto::ToSite::kPeerOffered:
      Update([](Session& session) { session.OnPeerOffered(); });
      return {};
    case proto::ToSite::kJudged:
      Update([&](Session& session) { session.OnJudged(frame.judged()); });
      return {};
    case proto::ToSite::kPeers:
      Update([&](Session& session) { session.OnPeers(frame.peers()); });
      return {};
    case proto::ToSite::kAllotment:
      Update([&](Session& session) {
        const ClaimIfDue afterwards{*this};
        session.stock().OnAllotment(frame.allotment());
      });
      return {};
    case proto::ToSite::kAdrift:
      if (frame.adrift()) {
        Log(true,
            "this head has lost the other hubs, so the site also looks for one that replaced it");
      }
      link_.OnAdrift(frame.adrift());
      return {};
    case proto::ToSite::kDrained:
      Log(true, NewsOf(frame.drained()));
      return {};
    default:
      return {};
  }
}

void Exchange::OnSent(std::uint64_t done_bytes, std::uint64_t total_bytes) {
  if (giving_ && events_.on_transfer) events_.on_transfer(done_bytes, total_bytes);
  if (!uploading_since_ || done_bytes < total_bytes) return;
  upload_took_ = Clock::now() - *uploading_since_;
  uploading_since_.reset();
}

void Exchange::OnDisconnect(const Error& error, bool for_good) {
  download_.reset();
  giving_ = false;
  if (uploading_since_) upload_took_ = std::max(upload_took_, Clock::now() - *uploading_since_);
  uploading_since_.reset();
  asked_parts_.clear();
  gift_.reset();
  Update([&](Session& session) {
    session.OnDisconnect();
    if (for_good) refusal_ = {error.code, error.message + weights_.NameWhatWasNotFinite()};
  });
  welcomed_ = false;
  const bool was_connected = std::exchange(connected_, false);
  const bool redirected = error.code == ErrorCode::kCancelled;
  if (for_good || redirected ||
      std::exchange(complaints_[link_.address()], error.message) == error.message) {
    return;
  }
  Log(true, fmt::format("{} the hub at {}, and will keep dialing: {}",
                        was_connected ? "lost" : "can't reach", link_.address(), error.message));
}

Status Exchange::OnWelcome(const proto::Welcome& welcome) {
  HW_TRY(weights_.Divide(static_cast<std::uint32_t>(std::max(1, welcome.stripe_addresses_size()))));
  HW_TRY(Update([&](Session& session) { return session.OnWelcome(welcome); }));
  link_.OnWelcome(welcome);
  welcomed_ = true;
  if (Update([](Session& session) { return session.stock().TakeHurry(); })) SendHeartbeat();
  if (leaving_) SayLeaving();
  return {};
}

void Exchange::OnConnected() {
  connected_ = true;
  Log(false, "connected to the hub at " + link_.address());
}

Status Exchange::OnAsk(std::size_t part, const proto::Ask& ask) {
  Result<proto::Gift> gift = With([&](const View& view) { return view.session.Gift(ask); });
  if (!gift.ok()) return gift.error();
  if (!asked_parts_.insert(part).second) return OutOfTurn();
  if (!std::exchange(giving_, true)) {
    Log(false, ask.first_weights() ? "giving this site's weights to the hub, to start the run"
                                   : "giving the hub what it has lost of the regional model");
  }
  if (!ask.first_weights()) return GivePart(part, ask.given_runs());
  proto::FromSite frame;
  *frame.mutable_gift() = std::move(*gift);
  asio::post(worker_, [this, frame, connection = link_.connections()] {
    link_.Post([this, frame, connection, codes = weights_.CopyOfModel()] {
      if (connection != link_.connections()) return;
      link_.Send(frame);
      link_.SendChunks(codes);
    });
  });
  return {};
}

Status Exchange::GivePart(std::size_t part, std::uint64_t given_runs) {
  std::shared_ptr<CodedVector> codes = gift_.lock();
  if (!codes) gift_ = codes = weights_.RoomForModel(kLossless);
  const Range all = codes->RunsIn(parts().values[part]);
  if (given_runs > all.count) return OutOfTurn();
  const Range runs{all.first + given_runs, all.count - given_runs};
  asio::post(worker_, [this, part, runs, codes, connection = link_.connections()] {
    weights_.CopyModel(runs, *codes);
    link_.Post([this, part, runs, codes, connection] {
      if (connection == link_.connections()) link_.SendPart(part, codes, runs);
    });
  });
  return {};
}

Status Exchange::OnModel(const proto::Model& model) {
  if (download_) return OutOfTurn();
  HW_TRY(With([&](const View& view) { return view.session.CheckModel(model); }));
  if (!model.same_members()) members_.assign(model.members().begin(), model.members().end());
  const bool whole = model.kind() == proto::Model::WHOLE;
  if (model.held_portions() == 0) {
    partial_.reset();
    if (whole)
      partial_.emplace(weights_.RoomForModel(kLossless), parts(), std::max(1U, model.portions()));
  }
  if (partial_ ? !partial_->Fits(model) : model.held_portions() != 0) {
    partial_.reset();
    return OutOfTurn();
  }
  if (model.kind() == proto::Model::OWN) {
    Take(model, nullptr);
    return {};
  }
  if (whole) {
    download_.emplace(model, partial_->codes(), partial_->ValuesOf(model.portion()),
                      std::make_shared<Patch>(weights_, model.held_portions() == 0));
  } else {
    const auto bits = With([](const View& view) { return view.session.model_bits(); });
    download_.emplace(
        model, weights_.RoomForModel({static_cast<double>(model.thin() ? kThinModelBits : bits)}),
        parts().values);
  }
  return {};
}

Status Exchange::OnChunk(std::size_t part, const proto::Chunk& chunk, ByteView body) {
  if (!download_) return OutOfTurn();
  const bool whole = download_->header().kind() == proto::Model::WHOLE;
  if (whole && !partial_.value().Admits(part, chunk)) return OutOfTurn();
  HW_TRY(download_->Put(part, chunk, body));
  if (whole && events_.on_transfer) {
    events_.on_transfer(partial_.value().done_bytes() + download_->done_bytes(),
                        download_->codes()->bytes());
  }
  if (!download_->complete()) return {};
  if (whole && !download_->patch()->empty()) {
    OnPatched();
  } else {
    OnDownloaded(*std::exchange(download_, std::nullopt));
  }
  return {};
}

// The last portion counts only once the worker has compared the digests of all.
void Exchange::OnPatched() {
  const bool last = partial_.value().lacks_only_one();
  asio::post(worker_, [this, last, held = *partial_, patch = download_.value().patch(),
                       connection = link_.connections()] {
    held.Apply(*patch);
    if (!last) return;
    link_.Post([this, connection] {
      if (connection == link_.connections() && download_) OnChecked();
    });
  });
  if (!last) OnDownloaded(std::exchange(download_, std::nullopt).value());
}

void Exchange::OnChecked() {
  const std::uint64_t unlike = partial_.value().unlike_stripes();
  if (unlike == 0) {
    OnDownloaded(std::exchange(download_, std::nullopt).value());
    return link_.WakeReaders();
  }
  const std::string finding = fmt::format(
      "this site's copy of the regional model differs from that of the hub's stripe {}, so it "
      "fetches the hub's; check the memory of both machines",
      std::countr_zero(unlike));
  Log(true, finding);
  unlike_stripes_ |= unlike;
  partial_.reset();
  link_.DialAgain(finding);
}

void Exchange::OnDownloaded(const Download& download) {
  if (partial_) {
    partial_->Note(download);
    if (download.header().kind() == proto::Model::DIFFERENCE) {
      Queue([held = *partial_, difference = download.codes()] { held.Add(*difference); });
    }
    if (!partial_->complete()) return;
    partial_.reset();
  }
  Take(download.header(), download.codes());
}

void Exchange::Queue(std::function<void()> pass) {
  ++models_queued_;
  asio::post(worker_, [this, pass = std::move(pass)] {
    pass();
    if (models_queued_-- == kMaxModelsQueued) link_.Post([this] { link_.WakeReaders(); });
  });
}

void Exchange::Take(const proto::Model& model, std::shared_ptr<CodedVector> codes) {
  const Version version = FromProto(model.label().version());
  const std::uint64_t settled = Update([&](Session& session) { return session.OnModel(model); });
  if (settled >= newest_update_number_) newest_update_.reset();
  complaints_.clear();
  unlike_stripes_ = 0;
  if (events_.on_model) {
    events_.on_model(version, model.label().hub_nonce(), model.label().round(), members_);
  }
  Queue([this, kind = model.kind(), codes = std::move(codes), settled, version,
         restore = FromProto(model.label().progress()).restore]() mutable {
    if (kind == proto::Model::WHOLE) {
      weights_.TakeWhole(std::move(codes), settled);
    } else if (kind == proto::Model::DIFFERENCE) {
      weights_.TakeDifference(std::move(codes), settled);
    }
    const bool restored = Update([&](Session& session) {
      applied_version_ = version.number;
      applied_any_ = true;
      return session.OnApplied(restore);
    });
    if (!restored) return;
    Log(true,
        fmt::format(
            "version {} restored version {}, so this site drops its work and takes those weights",
            restore.version, restore.from));
  });
}

Status Exchange::OnCredit(const proto::Credit& credit) {
  const Result<bool> send = Update([&](Session& session) { return session.OnCredit(credit); });
  if (!send.ok()) return send.error();
  if (!*send) return {};
  if (!newest_update_) return OutOfTurn();
  giving_ = false;
  uploading_since_ = Clock::now();
  link_.SendChunks(newest_update_);
  return {};
}

void Exchange::PassOnNews() {
  std::unique_lock lock(mutex_);
  const std::vector<Fates::News> news = session_.TakeNews();
  lock.unlock();
  for (const Fates::News& one : news) std::visit([this](const auto& it) { PassOn(it); }, one);
}

void Exchange::PassOn(Receipt receipt) {
  if (!receipt.delta) receipt.refusal += weights_.NameWhatWasNotFinite();
  if (receipt.delta) last_refusal_.clear();
  WarnOf("update", receipt.last_update, receipt.cutback);
  if (events_.on_receipt) events_.on_receipt(receipt);
}

void Exchange::PassOn(Fate fate) {
  if (fate.verdict == Verdict::kRefusedUpdate) {
    fate.refusal += weights_.NameWhatWasNotFinite();
    const std::string update = fate.first_update > fate.last_update
                                   ? "the other ranks' update"
                                   : fmt::format("update {}", fate.last_update);
    // A site in quarantine is refused in every round.
    if (std::exchange(last_refusal_, fate.refusal) != fate.refusal) warn_of_refusal_at_ = {};
    if (IsDue(warn_of_refusal_at_)) {
      Log(true, fmt::format("the hub refused {}, so this site takes the regional model again: {}",
                            update, fate.refusal));
    }
  } else if (fate.verdict != Verdict::kApplied && IsDue(warn_of_loss_at_)) {
    Log(true, fmt::format("update {} is in no version: {}", fate.last_update, fate.refusal));
  }
  WarnOf("the region's delta with update", fate.last_update, fate.cutback);
  if (events_.on_fate) events_.on_fate(fate);
}

void Exchange::WarnOf(const char* what, std::uint64_t update, const Cutback& cutback) {
  if (cutback.discount * cutback.cap > kWorthAWarning || !IsDue(warn_of_pace_at_)) return;
  Log(true, fmt::format("{} {} was {}", what, update, cutback.reason));
}

void Exchange::OfferIfDue() {
  std::optional<proto::Offer> offer = Update([](Session& session) { return session.TakeOffer(); });
  if (!offer) return;
  offer->set_step_seconds(step_s_);
  proto::FromSite frame;
  *frame.mutable_offer() = std::move(*offer);
  link_.Send(std::move(frame));
}

void Exchange::SayLeaving() {
  proto::FromSite frame;
  frame.mutable_leaving();
  link_.Send(std::move(frame));
}

void Exchange::Log(bool warning, const std::string& line) const {
  if (events_.on_log) events_.on_log(warning, line);
}

}  // namespace headwater
