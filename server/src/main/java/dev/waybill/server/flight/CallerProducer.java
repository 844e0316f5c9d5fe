package dev.waybill.server.flight;

import dev.waybill.server.ClientGateway;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.ActionType;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.NoOpFlightProducer;
import org.apache.arrow.flight.PollInfo;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.SchemaResult;
import org.apache.arrow.flight.Ticket;

/** Passes each call to a {@link StatementProducer} that acts as the authenticated caller. */
final class CallerProducer extends NoOpFlightProducer {
  private final ClientGateway gateway;

  /** The peer identity of a call is its credential. */
  CallerProducer(ClientGateway gateway) {
    this.gateway = gateway;
  }

  @Override
  public void getStream(CallContext context, Ticket ticket, ServerStreamListener listener) {
    createProducer(context).getStream(context, ticket, listener);
  }

  @Override
  public FlightInfo getFlightInfo(CallContext context, FlightDescriptor descriptor) {
    return createProducer(context).getFlightInfo(context, descriptor);
  }

  @Override
  public PollInfo pollFlightInfo(CallContext context, FlightDescriptor descriptor) {
    return createProducer(context).pollFlightInfo(context, descriptor);
  }

  @Override
  public SchemaResult getSchema(CallContext context, FlightDescriptor descriptor) {
    return createProducer(context).getSchema(context, descriptor);
  }

  @Override
  public Runnable acceptPut(
      CallContext context, FlightStream stream, StreamListener<PutResult> listener) {
    return createProducer(context).acceptPut(context, stream, listener);
  }

  @Override
  public void doAction(CallContext context, Action action, StreamListener<Result> listener) {
    createProducer(context).doAction(context, action, listener);
  }

  @Override
  public void listActions(CallContext context, StreamListener<ActionType> listener) {
    createProducer(context).listActions(context, listener);
  }

  private StatementProducer createProducer(CallContext context) {
    return new StatementProducer(
        gateway.openService(context.peerIdentity()),
        gateway.getStore(),
        gateway.getAllocator(),
        gateway.getMemoryLimiter());
  }
}
