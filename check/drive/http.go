package drive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"tidewater/check/record"
)

const (
	binaryType = "application/octet-stream"
	jsonType   = "application/json"
)

func newClient(http2 bool) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP1(!http2)
	protocols.SetUnencryptedHTTP2(http2)
	transport := &http.Transport{Protocols: &protocols, MaxIdleConnsPerHost: 4, IdleConnTimeout: 30 * time.Second}
	return &http.Client{Transport: transport}
}

// request is the HTTP of an exchange. It is a POST if it has a body.
type request struct {
	client              *http.Client
	path                string
	accept, contentType string
	body                []byte
	timeout             time.Duration
}

// exchange makes a request, and records it with whatever comes back. Only the operator asks
// anything else.
func (d *driver) exchange(x record.Exchange, r request) *record.Exchange {
	ctx, cancel := context.WithTimeout(d.ctx, r.timeout)
	defer cancel()
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	url := d.verifier.Genesis.Validators[x.Validator].API + r.path
	message, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(r.body))
	must(err)
	message.Header.Set("Accept", r.accept)
	if r.contentType != "" {
		message.Header.Set("Content-Type", r.contentType)
	}
	x.Start = d.now()
	response, err := r.client.Do(message)
	if err == nil {
		x.Status = response.StatusCode
		x.Body, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	x.End, x.Broken = d.now(), err != nil
	d.locked(func() { d.record.Exchanges = append(d.record.Exchanges, &x) })
	return &x
}

// get makes any read but that of the log.
func (d *driver) get(x record.Exchange) *record.Exchange {
	r := request{client: d.http1, accept: binaryType, timeout: 10 * time.Second}
	switch x.Ask {
	case record.Account:
		r.path = fmt.Sprint("/v1/accounts/", x.Subject)
	case record.PlainAccount:
		r.path, r.accept = fmt.Sprint("/v1/accounts/", x.Subject), jsonType
	case record.Nonces:
		r.path = fmt.Sprintf("/v1/venues/%d/nonces", x.Venue)
	case record.Lookup:
		r.path = fmt.Sprintf("/v1/venues/%d/nonces/%d", x.Venue, x.Subject)
	case record.Latest:
		r.path = "/v1/headers/latest"
	case record.Header:
		r.path = fmt.Sprint("/v1/headers/", x.Subject)
	case record.Epochs:
		r.path = "/v1/epochs"
	case record.Evidence:
		r.path, r.accept = "/v1/evidence", jsonType
	}
	if x.MinHeight > 0 {
		r.path += fmt.Sprint("?min_height=", x.MinHeight)
	}
	return d.exchange(x, r)
}
