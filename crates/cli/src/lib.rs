//! The tidewater program.
